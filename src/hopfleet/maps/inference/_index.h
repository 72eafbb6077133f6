/* The columns of index.py, read in place. No row is read before its block is checked for damage. */
#include "_lists.h"

typedef struct {
    const char *data;
    Id stride;
    Id sound;         /* the rows that need no check: all, or none in a lazy map */
    int kind;         /* the size of a value, negative if it has a sign */
    int shift;        /* of sorted keys: the bits of their low half */
    uint32_t *starts; /* by high half: 0 until it is asked for, and then its first row plus one */
    Id highs;         /* the length of that */
    Id length;
    Py_buffer values, unchecked; /* the second, and the rest, as from `CheckedColumn.guard` */
    Py_ssize_t offset, block;
    PyObject *check;
} Column;

/* Those with a shift are sorted keys. */
#define COLUMNS(X)                                                                                 \
    X(addresses, address, 0) X(addresses, router, 0)                                               \
    X(prefixes, address, 0) X(prefixes, tree, 0) X(prefixes, base, 0) X(prefixes, ending, 0)       \
    X(prefixes, last_hop, 0)                                                                       \
    X(approaches, near, 0) X(approaches, gap, 0) X(approaches, previous, 0)                        \
    X(onward, key, 32) X(onward, far, 0) X(onward, gap, 0) X(onward, next, 0)                      \
    X(crossings, key, 32) X(crossings, hop, 0) X(crossings, address, 0) X(crossings, approach, 0)  \
    X(crossings, step, 0)                                                                          \
    X(stand_ins, address, 0) X(stand_ins, shown, 0)                                                \
    X(replies, key, 32) X(replies, address, 0) X(replies, flow, 0)                                 \
    X(misses, key, 32) X(dead_ends, key, 32) X(overshoots, key, 32) X(links, near, 0)              \
    X(faces, key, 32) X(faces, face, 0) X(merges, key, 32) X(merges, other, 0)                     \
    X(identities, identity, 0) X(entrances, least_gap, 0) X(nodes, node, 0) X(nodes, has_faces, 0) \
    X(arcs, key, 36) X(bundles, key, 32) X(ways_in, key, 32)                                       \
    X(scatter, key, 32) X(scatter, hops, 0) X(scatter, address, 0)                                 \
    X(steps, key, 32) X(steps, arc, 0) X(steps, measured, 0) X(steps, flows, 0)                    \
    X(outer, key, 32) X(outer, arc, 0)                                                             \
    X(forks, key, 32) X(forks, arc, 0) X(leads, key, 32) X(leads, arc, 0)                          \
    X(exits, key, 32) X(exits, link, 0) X(shortcuts, key, 32) X(shortcuts, between, 0)             \
    X(company, key, 1) X(company, arcs, 0) X(cuts, key, 32) X(unused, key, 32)                     \
    X(wavering, key, 32) X(responders, key, 32) X(responders, flows, 0)                            \
    X(traces, key, 32) X(traces, cell, 0) X(watched, key, 32) X(watched, cell, 0)                  \
    X(watched_ends, key, 32) X(watched_ends, is_shown, 0) X(unsettled_gaps, key, 32)

typedef struct {
#define FIELD(table, name, shift) Column table##_##name;
    COLUMNS(FIELD)
    PyObject *turns_back; /* as in engine.py */
    int serial;           /* of its engine, from 1 */
} Index;

/* Calls Python from the work, and returns the truth of its answer. */
static bool ask(PyObject *function, const char *format, Id a, Id b, Id c) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyObject *answer =
        PyObject_CallFunction(function, format, (long long)a, (long long)b, (long long)c);
    int truth = answer ? PyObject_IsTrue(answer) : -1;
    Py_XDECREF(answer);
    PyGILState_Release(state);
    if (truth < 0) longjmp(way_out, 1);
    return truth;
}

static __attribute__((cold, noinline)) void check(const Column *c, Id row) {
    if (row < 0 || row >= c->length) fail(PyExc_IndexError, "the map's index lacks a row");
    const bool *unchecked = c->unchecked.buf;
    Id start = c->offset + row * c->stride;
    if (unchecked[start / c->block] || unchecked[(start + c->stride - 1) / c->block])
        ask(c->check, "L", row, 0, 0);
}

static inline const void *bytes_at(const Column *c, Id row) {
    if ((uint64_t)row >= (uint64_t)c->sound) check(c, row);
    return c->data + row * c->stride;
}

/* Releases differ in the widths of their columns. */
static inline __attribute__((always_inline)) Id at(const Column *c, Id row) {
    const void *value = bytes_at(c, row);
    return c->kind == -4   ? *(const int32_t *)value
           : c->kind == -8 ? *(const int64_t *)value
           : c->kind == 1  ? *(const uint8_t *)value
                           : (Id) * (const uint32_t *)value;
}

/* The row of a value in a sorted column that is seldom searched, or NONE. */
static Id seek(const Column *c, Id wanted) {
    for (Id start = 0, stop = c->length; start < stop;) {
        Id middle = (start + stop) / 2, value = at(c, middle);
        if (value == wanted) return middle;
        if (value < wanted) start = middle + 1;
        else stop = middle;
    }
    return NONE;
}

/* Sorted keys */

typedef struct {
    Id start, stop;
} Rows;

#define ROWS(row, rows)                                                                            \
    for (Id row##_stop, row = begin(rows, &row##_stop); row < row##_stop; row++)

static inline Id begin(Rows rows, Id *stop) { return *stop = rows.stop, rows.start; }
static inline Id count_of(Rows rows) { return rows.stop - rows.start; }

/* The first of these rows whose key is not lower. Damage may lead the search astray, but a place
   between two sound rows is right. */
static inline Id search(const Column *c, Rows rows, Id key) {
    const Id *keys = (const Id *)c->data, *first = keys + rows.start;
    Id count = count_of(rows);
    if (count <= 0) return rows.start;
    for (; count > 1; count -= count / 2) first += first[count / 2 - 1] < key ? count / 2 : 0;
    Id place = first - keys + (*first < key);
    if (!c->sound) check(c, Py_MAX(place - 1, 0)), check(c, Py_MIN(place, c->length - 1));
    return place;
}

static __attribute__((noinline)) Id search_start(const Column *c, Id high) {
    Id start = search(c, (Rows){0, c->length}, (Id)((uint64_t)high << c->shift));
    if (high < c->highs) __atomic_store_n(&c->starts[high], start + 1, __ATOMIC_RELAXED);
    return start;
}

static inline Id start_of(const Column *c, Id high) {
    Id known = high < c->highs ? __atomic_load_n(&c->starts[high], __ATOMIC_RELAXED) : 0;
    return known ? known - 1 : search_start(c, high);
}

static inline Rows under(const Column *c, Id high) {
    return high < 0 || !c->length ? (Rows){0, 0} : (Rows){start_of(c, high), start_of(c, high + 1)};
}

static inline Rows rows_at(const Column *c, Id key) {
    Rows all = under(c, key >> c->shift);
    Id start = search(c, all, key), stop = start;
    while (stop < all.stop && at(c, stop) == key) stop++;
    return (Rows){start, stop};
}

static inline Id find(const Column *c, Id key) {
    Rows all = under(c, key >> c->shift);
    Id row = search(c, all, key);
    return row < all.stop && at(c, row) == key ? row : NONE;
}

static inline bool has(const Column *c, Id high, Id low) { return find(c, KEY(high, low)) != NONE; }

/* The map's vocabulary. A test holds these numbers to Python's. */

enum { MAX_HOP_LIMIT = 64, LOOP = 4 };
enum { UNANSWERED = 0, TIME_EXCEEDED = 1, LATE = 6 };

static inline Id reply_key(Id prefix, Id vantage, int hop, int outcome) {
    return KEY(prefix, vantage * 0x10000 | hop << 8 | outcome);
}
static inline int hop_of(Id reply_key) { return reply_key >> 8 & 0xFF; }
static inline int outcome_of(Id reply_key) { return reply_key & 0xFF; }

/* Probes that follow a loop may have gone further than a path can, and are left out. */
static Rows results_of(const Column *reply_keys, Id vantage, Id prefix) {
    Id first = reply_key(prefix, vantage, 1, 0);
    Rows rows = under(reply_keys, prefix);
    rows.start = search(reply_keys, rows, first);
    return (Rows){rows.start, search(reply_keys, rows, first + (MAX_HOP_LIMIT << 8))};
}

static inline bool has_branches(const Index *ix) { return ix->nodes_node.length; }
static inline Id router_of(const Index *ix, Id address) {
    return at(&ix->addresses_router, address);
}
static inline Id node_of(const Index *ix, Id address) {
    return has_branches(ix) ? at(&ix->nodes_node, address) : router_of(ix, address);
}

static inline Id near_of(const Index *ix, Id arc) { return at(&ix->arcs_key, arc) >> 36; }
static inline Id far_of(const Index *ix, Id arc) { return at(&ix->arcs_key, arc) >> 8 & 0xFFFFFFF; }
static inline int gap_of(const Index *ix, Id arc) { return at(&ix->arcs_key, arc) & 0xFF; }
static inline Id arc_between(const Index *ix, Id near, Id far, int gap) {
    return near == NONE ? NONE : find(&ix->arcs_key, near << 36 | far << 8 | gap);
}

typedef struct {
    const Index *ix;
    Id vantage, prefix, tree, base;
    Id own; /* the prefix; or NONE, to leave out the pair's own results */
    bool loops;
} Pair;

static Pair pair_of(const Index *ix, Id vantage, Id prefix) {
    Id tree = at(&ix->prefixes_tree, prefix);
    Id base = tree == NONE ? NONE : at(&ix->prefixes_base, tree);
    return (Pair){
        ix, vantage, prefix, tree, base, prefix, at(&ix->prefixes_ending, prefix) == LOOP};
}

static inline bool for_tree_or_base(const Pair *p, const Column *keys, Id low) {
    return has(keys, p->tree, low) || has(keys, p->base, low);
}

/* How many flows toward the prefix, from any vantage, met the address. */
static Id flows_toward(const Index *ix, Id prefix, Id address) {
    Id row = find(&ix->responders_key, KEY(prefix, address));
    return row == NONE ? 0 : at(&ix->responders_flows, row);
}

static Id flows_toward_tree(const Pair *p, Id address) {
    return flows_toward(p->ix, p->tree, address) + flows_toward(p->ix, p->base, address);
}
