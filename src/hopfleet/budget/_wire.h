/* Claims, slots and answers as they travel, and how their keys are looked up. As tuples and
 * dictionaries, these took a third of the keeper's time. */
#include "_accounts.h"

/* In the byte order of the machine. `joined` hashes follow it, and then `named` guesses. */
typedef struct {
    long long id;
    double rank, hold_s, delay_s;
    int vantage;
    unsigned char hop_limit, flags, joined, named;
} Wish;
typedef struct {
    uint64_t high, low;
} Key;
typedef struct {
    Key address;
    double chance;
} Guess;
typedef struct {
    long long id;
    double at;
} Slot;
typedef struct {
    long long id;
    Key responder;
    float delay_s;
    short vantage;
    char is_answered, is_refused; /* the second may be PRESUMED */
    unsigned char reply_hop_limit;
    unsigned flow_hop;
} Answer; /* as `core.bookings.ANSWER` */

static size_t size_of(const Wish *wish) {
    return sizeof *wish + wish->joined * sizeof(uint64_t) + wish->named * sizeof(Guess);
}

static const uint64_t *streams_of(const Wish *wish) { return (const uint64_t *)(wish + 1); }
static const Guess *guesses_of(const Wish *wish) {
    return (const Guess *)(streams_of(wish) + wish->joined);
}

static int read_address(PyObject *address, Key *key) {
    if (PyBytes_Check(address) && PyBytes_GET_SIZE(address) == sizeof *key)
        return memcpy(key, PyBytes_AS_STRING(address), sizeof *key), 0;
    PyErr_SetString(PyExc_ValueError, "not an address");
    return -1;
}

/* FNV-1a, which unlike Python's hash is the same in every process. */
static uint64_t hash_of(PyObject *name) {
    if (!PyBytes_Check(name)) return PyLong_AsUnsignedLongLongMask(name);
    uint64_t hash = 0xCBF29CE484222325u;
    for (Py_ssize_t i = 0; i < PyBytes_GET_SIZE(name); i++)
        hash = (hash ^ (unsigned char)PyBytes_AS_STRING(name)[i]) * 0x100000001B3u;
    return hash;
}

static int write_wish(PyObject *claim, Wish *wish) {
    PyObject *keys, *footprint, *address, *chance;
    *wish = (Wish){0};
    if (!PyArg_ParseTuple(claim, "LibbdddO!O!", &wish->id, &wish->vantage, &wish->hop_limit,
                          &wish->flags, &wish->rank, &wish->hold_s, &wish->delay_s,
                          &PyTuple_Type, &keys, &PyTuple_Type, &footprint))
        return -1;
    for (; wish->joined < PyTuple_GET_SIZE(keys) && wish->joined < MOST_STREAMS; wish->joined++)
        ((uint64_t *)streams_of(wish))[wish->joined] = hash_of(PyTuple_GET_ITEM(keys, wish->joined));
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(footprint) && wish->named < MOST_NAMED; i++) {
        PyObject *pair = PyTuple_GET_ITEM(footprint, i);
        Guess *guess = (Guess *)guesses_of(wish) + wish->named;
        if (!(address = PyTuple_GetItem(pair, 0)) || !(chance = PyTuple_GetItem(pair, 1)))
            return -1;
        if (address == Py_None || !(fabs(guess->chance = PyFloat_AsDouble(chance)) > 0)) continue;
        if (read_address(address, &guess->address)) return -1;
        wish->named++;
    }
    return PyErr_Occurred() ? -1 : 0;
}

static void fetch_nested(PyObject *object, int depth) {
    if (!depth) __builtin_prefetch(object), __builtin_prefetch((char *)object + 48);
    for (Py_ssize_t i = 0; depth && PyTuple_CheckExact(object) && i < Py_SIZE(object); i++)
        fetch_nested(PyTuple_GET_ITEM(object, i), depth - 1);
    __asm__ volatile(""); /* or GCC drops calls to functions that only prefetch */
}

/* Ask memory for the next rows, one level of their tuples in each pass. Most have left the cache. */
static void fetch_rows(PyObject *rows, Py_ssize_t first, int levels) {
    enum { ROWS = 16 };
    for (int depth = 0; first % ROWS == 0 && depth < levels; depth++)
        for (Py_ssize_t i = first; i < first + ROWS && i < PyList_GET_SIZE(rows); i++)
            fetch_nested(PyList_GET_ITEM(rows, i), depth);
}

static PyObject *pack(PyObject *module, PyObject *args) {
    const Wish largest = {.joined = MOST_STREAMS, .named = MOST_NAMED};
    PyObject *claims, *packed = NULL;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &claims)) return NULL;
    char *start = PyMem_Malloc(PyList_GET_SIZE(claims) * size_of(&largest)), *end = start;
    if (!start) return PyErr_NoMemory();
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(claims); i++, end += size_of((Wish *)end)) {
        fetch_rows(claims, i, 4);
        if (write_wish(PyList_GET_ITEM(claims, i), (Wish *)end)) break;
    }
    if (!PyErr_Occurred()) packed = PyBytes_FromStringAndSize(start, end - start);
    PyMem_Free(start);
    return packed;
}

static PyObject *pack_answers(PyObject *module, PyObject *args) {
    PyObject *answers, *packed, *responder;
    if (!PyArg_ParseTuple(args, "O!", &PyList_Type, &answers) ||
        !(packed = PyBytes_FromStringAndSize(NULL, PyList_GET_SIZE(answers) * sizeof(Answer))))
        return NULL;
    for (Py_ssize_t i = 0; packed && i < PyList_GET_SIZE(answers); i++) {
        Answer *answer = memset((Answer *)PyBytes_AS_STRING(packed) + i, 0, sizeof *answer);
        fetch_rows(answers, i, 2);
        if (!PyArg_ParseTuple(PyList_GET_ITEM(answers, i), "LOhb|fbI", &answer->id, &responder,
                              &answer->vantage, &answer->is_refused, &answer->delay_s,
                              &answer->reply_hop_limit, &answer->flow_hop) ||
            ((answer->is_answered = responder != Py_None) &&
             read_address(responder, &answer->responder)))
            Py_CLEAR(packed);
    }
    return packed;
}

static int add_slot(Client *client, Slot slot) {
    Py_ssize_t size = PyByteArray_Check(client->slots) ? PyByteArray_GET_SIZE(client->slots) : -1;
    if (size < 0) return PyErr_SetString(PyExc_TypeError, "slots must be a bytearray"), -1;
    if (PyByteArray_Resize(client->slots, size + sizeof slot)) return -1;
    return memcpy(PyByteArray_AS_STRING(client->slots) + size, &slot, sizeof slot), 0;
}

static int is_well_packed(const char *at, const char *end) {
    for (const Wish *wish; end - at >= (Py_ssize_t)sizeof *wish; at += size_of(wish))
        if ((wish = (const Wish *)at)->joined > MOST_STREAMS || wish->named > MOST_NAMED) return 0;
    return at == end;
}

/* A hash table, where one fetch from memory finds what a dictionary needs several for. */

struct Line {
    Key key;
    PyObject *value;
};

static Line *home(const Index *index, Key key) {
    uint64_t hash = (key.high ^ key.high >> 32) * 0xC2B2AE3D27D4EB4Fu + key.low;
    return &index->lines[(hash ^ hash >> 32) * 0x9E3779B97F4A7C15u >> 32 & index->mask];
}

static Line *line_of(const Index *index, Key key) {
    Line *line = home(index, key);
    while (line->value && memcmp(&line->key, &key, sizeof key))
        line = line == index->lines + index->mask ? index->lines : line + 1;
    return line;
}

static void make_room(Index *index) {
    if (2 * index->count < index->mask) return;
    Index old = *index;
    index->mask = 2 * old.mask + 1 + 1022 * !old.mask;
    if (!(index->lines = PyMem_Calloc(index->mask + 1, sizeof(Line))))
        Py_FatalError("out of memory");
    for (size_t i = 0; old.lines && i <= old.mask; i++)
        if (old.lines[i].value) *line_of(index, old.lines[i].key) = old.lines[i];
    PyMem_Free(old.lines);
}

static void remove_line(Index *index, Line *line) {
    line->value = NULL, index->count--;
    for (size_t i = line - index->lines; (line = &index->lines[++i & index->mask])->value;) {
        Line moved = *line;
        line->value = NULL;
        *line_of(index, moved.key) = moved;
    }
}

/* A new reference, like the next. The dictionary makes what it is missing. */
static Interface *interface_at(Scheduler *sched, Key address) {
    make_room(&sched->by_address);
    Line *line = line_of(&sched->by_address, address);
    if (line->value) return (Interface *)Py_NewRef(line->value);
    PyObject *name = PyBytes_FromStringAndSize((char *)&address, sizeof address);
    if (name && (line->value = PyObject_GetItem(sched->interfaces, name)))
        line->key = address, sched->by_address.count++;
    Py_XDECREF(name);
    return (Interface *)line->value;
}

static Stream *stream_at(Scheduler *sched, uint64_t hash) {
    make_room(&sched->streams);
    Line *line = line_of(&sched->streams, (Key){hash});
    if (!line->value && (line->value = PyType_GenericAlloc(&StreamType, 0))) {
        line->key = (Key){hash}, sched->streams.count++;
        Stream *s = (Stream *)line->value;
        s->faded_at = s->line.opens_at = -INFINITY, s->memory_s = sched->memory_s;
    }
    return (Stream *)Py_XNewRef(line->value);
}
