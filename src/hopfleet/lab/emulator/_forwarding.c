/* The forwarding walk: the inner loop of every emulated probe and of the audit.
 * Records and constants mirror tables.py; _forwarding.pyi documents the methods. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>
#include <string.h>

enum { MAX_BRANCHES = 16, MAX_HOPS = 255, NO_GOAL = 0xFFFF, ICMPV6 = 58 };
enum { HASH_SOURCE = 1, HASH_LABEL = 2, HASH_PORTS = 4, HASH_ICMP_HEADER = 8, HASH_PACKET = 16 };
enum { INGRESS, LOOPBACK, TO_DESTINATION, TO_SOURCE };
enum { FORWARDS_EXPIRED = 1, ZEROES_LABEL = 2, REFUSES_UNUSED = 4096, CONNECTED = 32768 };
enum { DROPS_PROBES = 1, DROPS_TIME_EXCEEDED = 2, RESETS_HOP_LIMIT = 4, LISTED_ONLY = 8,
       REJECTS = 16, GUARDS = 32, BLINDS = 7 };
enum { DARK, ANSWERS, UNREACHABLE, LOOP };
enum { LISTED_HOST = 1, RESET_HOP_LIMIT = 64, ADDRESS_UNREACHABLE = 3, PROVIDER_HOP = 2 };
enum { EXPIRED, DELIVERED, ARRIVED };
enum { CALM, LOOPS, HAS_NO_ROUTE, SWALLOWS };

typedef struct {
    int64_t first_distance;
    int32_t first_router, routers, row;
    uint8_t unused[6];
} Domain;

typedef struct {
    int32_t domain, first_edge, first_exit, end_edge, first_interface, interfaces;
    uint32_t salt;
    uint16_t quirks;
    uint8_t hashed, source, filters, unused[35];
} Router;

typedef struct {
    int32_t near, far, egress, ingress, reverse, link;
    float delay_s;
    uint16_t cost;
    uint8_t up, redundant;
} Edge;

typedef struct {
    int32_t router, route;
    uint8_t length, fate, code, covered;
} Prefix;

typedef struct {
    int32_t edge, region;
    uint8_t address[16];
    float lacking, unused[4];
} Vantage;

typedef struct {
    int32_t route;
    uint8_t transient;
} Trouble;

enum { DOMAINS, ROUTERS, EDGES, PREFIXES, VANTAGES, STARTS, ADDRESSES, BY_ADDRESS, OWNERS, EXITS,
       DISTANCES, TROUBLES, TABLES };
static const Py_ssize_t ITEM_SIZES[TABLES] = {
    sizeof(Domain), sizeof(Router), sizeof(Edge), sizeof(Prefix), sizeof(Vantage), 8, 1, 4, 4, 2, 2,
    sizeof(Trouble)};

typedef struct {
    PyObject_HEAD
    Py_buffer tables[TABLES];
    uint64_t *visits, visit; /* by router: the last spread that reached it */
} Forwarder;

#define ROWS(table) (self->tables[table].shape[0])
#define AT(type, table, index) ((const type *)self->tables[table].buf + (index))

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 32) * 0xD6E8FEB86659FD93;
    x = (x ^ x >> 32) * 0xD6E8FEB86659FD93;
    return x ^ x >> 32;
}

static uint64_t big_endian(const uint8_t *bytes) {
    uint64_t value = 0;
    for (int i = 0; i < 8; i++) value = value << 8 | bytes[i];
    return value;
}

static int find_prefix(Forwarder *self, const uint8_t *address) {
    uint64_t top = big_endian(address);
    const uint64_t *starts = AT(uint64_t, STARTS, 0);
    Py_ssize_t low = 0, high = ROWS(STARTS);
    while (low < high) {
        Py_ssize_t middle = (low + high) / 2;
        if (starts[middle] <= top) low = middle + 1; else high = middle;
    }
    for (Py_ssize_t row = low - 1; row >= 0; row -= AT(Prefix, PREFIXES, row)->covered) {
        if (!((top ^ starts[row]) >> (64 - AT(Prefix, PREFIXES, row)->length))) return row;
        if (!AT(Prefix, PREFIXES, row)->covered) break;
    }
    return -1;
}

static int has_no_route(Forwarder *self, int vantage, int route) {
    uint64_t hash = mix(mix(vantage + 1) + route);
    return (hash & 0xFFFF) < AT(Vantage, VANTAGES, vantage)->lacking * 0x10000;
}

static int find_interface(Forwarder *self, const uint8_t *address) {
    Py_ssize_t low = 0, high = ROWS(BY_ADDRESS);
    while (low < high) {
        Py_ssize_t middle = (low + high) / 2;
        int interface = *AT(int32_t, BY_ADDRESS, middle);
        int order = memcmp(AT(uint8_t, ADDRESSES, 16 * (size_t)interface), address, 16);
        if (!order) return interface;
        if (order < 0) low = middle + 1; else high = middle;
    }
    return -1;
}

/* The equally good edges on which a packet that came over `edge` may leave. */
static int branches(Forwarder *self, const Edge *edge, const Prefix *to, int *found) {
    if (edge->far == to->router) {
        found[0] = edge->reverse;
        return to->fate == LOOP && edge->reverse >= 0;
    }
    const Router *router = AT(Router, ROUTERS, edge->far);
    const Domain *domain = AT(Domain, DOMAINS, router->domain);
    const uint16_t *distances = AT(uint16_t, DISTANCES, domain->first_distance);
    int here = edge->far - domain->first_router, size = domain->routers, goal, count = 0;
    if (router->domain == AT(Router, ROUTERS, to->router)->domain) {
        goal = to->router - domain->first_router;
    } else {
        if (domain->row < 0) return 0;
        const uint16_t *exits =
            AT(uint16_t, EXITS, 2 * (domain->row * self->tables[EXITS].shape[1] + to->route));
        goal = exits[0];
        if (goal == NO_GOAL) return 0;
        if (exits[1] != NO_GOAL && distances[exits[1] * size + here] < distances[goal * size + here])
            goal = exits[1];
    }
    distances += goal * size;
    int left = distances[here];
    int end = left ? router->first_exit : router->end_edge;
    for (int e = left ? router->first_edge : router->first_exit; e < end; e++) {
        const Edge *next = AT(Edge, EDGES, e);
        int wanted = left ? left - distances[next->far - domain->first_router] : goal;
        if (next->cost == wanted && next->up && count < MAX_BRANCHES) found[count++] = e;
    }
    return count;
}

/* The interface that answers for a packet which came over `edge` and would leave over `next`. */
static int answering(Forwarder *self, const Edge *edge, int next, int region) {
    const Router *router = AT(Router, ROUTERS, edge->far);
    if (router->source == INGRESS) return edge->ingress;
    if (router->source == TO_DESTINATION && next >= 0) return AT(Edge, EDGES, next)->egress;
    if (router->source == TO_SOURCE)
        return router->first_interface + 1 + mix(router->salt + region) % (router->interfaces - 1);
    return router->first_interface;
}

/* The edge into an interface whose link is routed as a subnet, or -1. */
static int connected_edge(Forwarder *self, int interface) {
    const Router *owner = AT(Router, ROUTERS, *AT(int32_t, OWNERS, interface));
    for (int e = owner->first_edge; owner->quirks & CONNECTED && e < owner->end_edge; e++)
        if (AT(Edge, EDGES, e)->egress == interface) return AT(Edge, EDGES, e)->reverse;
    return -1;
}

/* The end of that link which is nearer to a router. Outside their AS, that is the owner. */
static int nearer_end(Forwarder *self, const Edge *link, int router) {
    int own = AT(Router, ROUTERS, router)->domain;
    if (own != AT(Router, ROUTERS, link->near)->domain || own != AT(Router, ROUTERS, link->far)->domain)
        return link->far;
    const Domain *domain = AT(Domain, DOMAINS, own);
    int first = domain->first_router, size = domain->routers;
    const uint16_t *to = AT(uint16_t, DISTANCES, domain->first_distance + router - first);
    int lead = to[(link->far - first) * size] - to[(link->near - first) * size];
    return lead > 0 || (!lead && link->near < link->far) ? link->near : link->far;
}

static int transient_on(Forwarder *self, int edge, const Prefix *to) {
    if (edge < 0 || edge >= ROWS(TROUBLES)) return CALM;
    const Trouble *trouble = AT(Trouble, TROUBLES, edge);
    return trouble->route < 0 || trouble->route == to->route ? trouble->transient : CALM;
}

static int in_range(Py_ssize_t index, Py_ssize_t count) {
    if (index < 0 || index >= count) PyErr_SetString(PyExc_IndexError, "no such row");
    return index >= 0 && index < count;
}

static int is_address(Py_ssize_t size) {
    if (size != 16) PyErr_SetString(PyExc_ValueError, "an address has 16 bytes");
    return size == 16;
}

static PyObject *walk(Forwarder *self, PyObject *args) {
    int vantage, protocol, hop_limit, found[MAX_BRANCHES];
    unsigned long long label, ports, nonce;
    const uint8_t *target;
    PyObject *trail = NULL;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "iy#iKKiK|O!", &vantage, &target, &size, &protocol, &label, &ports,
                          &hop_limit, &nonce, &PyList_Type, &trail) ||
        !is_address(size) || !in_range(vantage, ROWS(VANTAGES)))
        return NULL;
    Prefix to = {0};
    int prefix = find_prefix(self, target), probed = -1;
    if (prefix >= 0) {
        to = *AT(Prefix, PREFIXES, prefix);
    } else {
        if ((probed = find_interface(self, target)) < 0) Py_RETURN_NONE;
        to.router = *AT(int32_t, OWNERS, probed);
        to.route = AT(Router, ROUTERS, to.router)->domain;
    }
    int owner = to.router, onto = probed < 0 ? -1 : connected_edge(self, probed);
    if (onto >= 0 && !AT(Edge, EDGES, onto)->up) Py_RETURN_NONE;
    const Vantage *from = AT(Vantage, VANTAGES, vantage);
    uint64_t destination = mix(mix(big_endian(target)) + big_endian(target + 8));
    int listed = probed >= 0 || (big_endian(target) == *AT(uint64_t, STARTS, prefix) &&
                                 big_endian(target + 8) == LISTED_HOST);
    if (!listed && to.fate <= ANSWERS && AT(Router, ROUTERS, to.router)->quirks & REFUSES_UNUSED)
        to.fate = UNREACHABLE, to.code = ADDRESS_UNREACHABLE;
    int dropping = DROPS_PROBES | (listed ? 0 : LISTED_ONLY) | (probed < 0 ? 0 : GUARDS), passed = 0;
    int is_unrouted = probed < 0 && has_no_route(self, vantage, to.route);
    double delay_s = 0;
    for (int hop = 1, e = from->edge; hop <= MAX_HOPS; hop++) {
        const Edge *edge = AT(Edge, EDGES, e);
        const Router *router = AT(Router, ROUTERS, edge->far);
        delay_s += edge->delay_s;
        if (onto >= 0) to.router = nearer_end(self, AT(Edge, EDGES, onto), edge->far);
        int count = branches(self, edge, &to, found);
        if (onto >= 0 && edge->far == AT(Edge, EDGES, onto)->near) count = 1, found[0] = onto;
        int next = count ? found[0] : -1;
        if (count > 1) {
            int transport = protocol == ICMPV6 ? HASH_ICMP_HEADER : HASH_PORTS;
            uint64_t hash = mix(destination + router->salt);
            if (router->hashed & HASH_SOURCE) hash = mix(hash + vantage);
            if (router->hashed & HASH_LABEL) hash = mix(hash + label);
            if (router->hashed & transport) hash = mix(hash + (ports << 8 | protocol));
            if (router->hashed & HASH_PACKET) hash = mix(hash + nonce);
            next = found[hash % count];
        }
        int transient = transient_on(self, next, &to);
        if (transient) next = transient == LOOPS ? edge->reverse : -1;
        if (trail) {
            int interface = answering(self, edge, next, from->region);
            PyObject *step = Py_BuildValue("iiid", edge->far, interface, e, delay_s);
            int failed = !step || PyList_Append(trail, step) < 0;
            Py_XDECREF(step);
            if (failed) return NULL;
        }
        int stop = -1, last = edge->far == owner, fate = last ? to.fate : 0, code = to.code;
        if (last && probed >= 0) stop = ARRIVED;
        else if (hop >= hop_limit && !(router->quirks & FORWARDS_EXPIRED)) stop = EXPIRED;
        else if (router->filters & dropping) {
            if (!(router->filters & REJECTS)) break;
            stop = DELIVERED, fate = UNREACHABLE, code = 0;
        } else if (transient == HAS_NO_ROUTE) stop = DELIVERED, fate = UNREACHABLE, code = 0;
        else if (hop >= PROVIDER_HOP && !last && is_unrouted)
            stop = DELIVERED, fate = UNREACHABLE, code = 0;
        else if (last && !count) stop = DELIVERED;
        if (stop >= 0) {
            int interface = stop == ARRIVED ? probed : answering(self, edge, next, from->region);
            return Py_BuildValue("iiiidiiKii", stop, edge->far, interface, hop, delay_s, fate, code,
                                 label, hop_limit - hop + 1, passed);
        }
        if (next < 0) break;
        passed |= router->filters;
        if (router->filters & RESETS_HOP_LIMIT) hop_limit = hop + RESET_HOP_LIMIT;
        if (router->quirks & ZEROES_LABEL) label = 0;
        e = next;
    }
    Py_RETURN_NONE;
}

static PyObject *steps(Forwarder *self, PyObject *args) {
    int e, prefix, region, found[MAX_BRANCHES];
    if (!PyArg_ParseTuple(args, "iii", &e, &prefix, &region) || !in_range(e, ROWS(EDGES)) ||
        !in_range(prefix, ROWS(PREFIXES)))
        return NULL;
    const Edge *edge = AT(Edge, EDGES, e);
    int count = branches(self, edge, AT(Prefix, PREFIXES, prefix), found);
    if (!count) found[count++] = -1;
    PyObject *list = PyList_New(count);
    for (int i = 0; list && i < count; i++) {
        PyObject *step = Py_BuildValue("ii", answering(self, edge, found[i], region), found[i]);
        if (step) PyList_SET_ITEM(list, i, step); else Py_CLEAR(list);
    }
    return list;
}

static PyObject *spread(Forwarder *self, PyObject *args) {
    int prefix, region, to_border, found[MAX_BRANCHES];
    Py_ssize_t end, borders = 0;
    Py_buffer queue_buffer, slots, marks;
    if (!PyArg_ParseTuple(args, "iipw*ny*w*", &prefix, &region, &to_border, &queue_buffer, &end,
                          &slots, &marks))
        return NULL;
    int32_t *queue = queue_buffer.buf;
    int valid = in_range(prefix, ROWS(PREFIXES)) && in_range(ROWS(EDGES), slots.len / 8) &&
                in_range(((int64_t *)slots.buf)[ROWS(EDGES)] - 1, marks.len) &&
                in_range(end + 2 * ROWS(EDGES), queue_buffer.len / 4);
    self->visit++;
    for (Py_ssize_t i = 0; valid && i < end && (valid = in_range(queue[i], ROWS(EDGES))); i++) {
        const Prefix *to = AT(Prefix, PREFIXES, prefix);
        const Edge *edge = AT(Edge, EDGES, queue[i]);
        const Router *router = AT(Router, ROUTERS, edge->far);
        uint8_t *mark = (uint8_t *)marks.buf + ((int64_t *)slots.buf)[queue[i]];
        if (to_border && router->domain == AT(Router, ROUTERS, to->router)->domain) {
            queue[borders++] = queue[i];
            continue;
        }
        /* Where a loop turns back depends on the way in, so a last hop is never passed over. */
        int fresh = self->visits[edge->far] != self->visit || edge->far == to->router;
        int count = fresh || router->source == TO_DESTINATION ? branches(self, edge, to, found) : 0;
        self->visits[edge->far] = self->visit;
        if (!count) mark[answering(self, edge, -1, region) - router->first_interface] = 1;
        for (int b = 0; b < count; b++) {
            mark[answering(self, edge, found[b], region) - router->first_interface] = 1;
            if (router->filters & BLINDS) continue;
            if (fresh && (valid = in_range(end, queue_buffer.len / 4))) queue[end++] = found[b];
        }
    }
    PyBuffer_Release(&queue_buffer);
    PyBuffer_Release(&slots);
    PyBuffer_Release(&marks);
    return valid ? PyLong_FromSsize_t(borders) : NULL;
}

static PyObject *locate(Forwarder *self, PyObject *args) {
    const uint8_t *address;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "y#", &address, &size) || !is_address(size)) return NULL;
    return Py_BuildValue("ii", find_prefix(self, address), find_interface(self, address));
}

static PyObject *lacks(Forwarder *self, PyObject *args) {
    int vantage, prefix;
    if (!PyArg_ParseTuple(args, "ii", &vantage, &prefix) || !in_range(vantage, ROWS(VANTAGES)) ||
        !in_range(prefix, ROWS(PREFIXES)))
        return NULL;
    return PyBool_FromLong(has_no_route(self, vantage, AT(Prefix, PREFIXES, prefix)->route));
}

static void release(Forwarder *self) {
    for (int i = 0; i < TABLES; i++) PyBuffer_Release(&self->tables[i]);
    PyMem_Free(self->visits);
    Py_TYPE(self)->tp_free(self);
}

static PyObject *create(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    Forwarder *self = (Forwarder *)type->tp_alloc(type, 0);
    for (int i = 0; self && i < TABLES; i++) {
        PyObject *table = PyTuple_GetItem(args, i);
        if (!table || PyObject_GetBuffer(table, &self->tables[i], PyBUF_C_CONTIGUOUS) < 0) {
            Py_CLEAR(self);
        } else if (self->tables[i].itemsize != ITEM_SIZES[i]) {
            PyErr_Format(PyExc_ValueError, "table %d has another layout", i);
            Py_CLEAR(self);
        }
    }
    if (self && !(self->visits = PyMem_Calloc(ROWS(ROUTERS), sizeof(uint64_t)))) {
        Py_DECREF(self);
        return PyErr_NoMemory();
    }
    return (PyObject *)self;
}

static PyMethodDef methods[] = {
    {"walk", (PyCFunction)walk, METH_VARARGS, NULL},
    {"steps", (PyCFunction)steps, METH_VARARGS, NULL},
    {"spread", (PyCFunction)spread, METH_VARARGS, NULL},
    {"locate", (PyCFunction)locate, METH_VARARGS, NULL},
    {"lacks", (PyCFunction)lacks, METH_VARARGS, NULL},
    {0},
};

static PyTypeObject ForwarderType = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "hopfleet.lab.emulator._forwarding.Forwarder",
    .tp_basicsize = sizeof(Forwarder),
    .tp_new = create,
    .tp_dealloc = (destructor)release,
    .tp_methods = methods,
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "_forwarding", .m_size = -1};

PyMODINIT_FUNC PyInit__forwarding(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module && PyModule_AddType(module, &ForwarderType) < 0) Py_CLEAR(module);
    return module;
}
