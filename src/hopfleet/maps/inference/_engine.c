/* Works out paths from a map's index, one pair after another and without the GIL. */
#include "_outputs.h"

/* Output: bytes that numpy or Arrow take over without a copy */

static int output_buffer(Output *self, Py_buffer *view, int flags) {
    void *bytes = self->bytes ? self->bytes : (void *)&self->room; /* never NULL, even if empty */
    return PyBuffer_FillInfo(view, (PyObject *)self, bytes, self->size, false, flags);
}

static void output_free(Output *self) {
    free(self->bytes);
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject OutputType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "hopfleet.maps.inference._engine.Output",
    .tp_basicsize = sizeof(Output),
    .tp_dealloc = (destructor)output_free,
    .tp_as_buffer = &(PyBufferProcs){(getbufferproc)output_buffer},
};

/* Columns */

static void release(Column *c) {
    PyBuffer_Release(&c->values);
    PyBuffer_Release(&c->unchecked);
    Py_XDECREF(c->check);
    free(c->starts);
}

static bool view(Column *c, PyObject *array) {
    if (PyObject_GetBuffer(array, &c->values, PyBUF_RECORDS_RO)) return false;
    char code = c->values.format[strlen(c->values.format) - 1];
    int size = c->values.itemsize;
    c->kind = size == 8 || code == 'i' ? -size : size;
    if (c->values.ndim != 1 || !strchr(size == 16 ? "s" : "?BiIlLqQ", code)) {
        PyErr_Format(PyExc_TypeError, "a column has the format %s", c->values.format);
        return false;
    }
    c->data = c->values.buf, c->stride = c->values.strides[0];
    c->sound = c->length = c->values.shape[0];
    return true;
}

/* Asks `source` for a column. Sorted keys have a `shift`, and most are below `highs` then. */
static bool bind(Column *c, PyObject *source, const char *table, const char *name, int shift,
                 Id highs) {
    PyObject *array, *found = PyObject_CallFunction(source, "ssi", table, name, shift);
    bool is_bound = found && PyArg_ParseTuple(found, "O|y*nnO", &array, &c->unchecked, &c->offset,
                                              &c->block, &c->check) && view(c, array);
    Py_XINCREF(c->check);
    Py_XDECREF(found);
    c->shift = shift;
    if (c->check) c->sound = 0;
    if (is_bound && shift && c->length && c->length < UINT32_MAX)
        c->highs = (c->starts = calloc(highs, sizeof *c->starts)) ? highs : 0;
    return is_bound;
}

#define BIND(table, name, shift) \
    &&bind(&columns->table##_##name, source, #table, #name, shift, highs)
#define RELEASE(table, name, shift) release(&self->columns.table##_##name);

/* Roles */

typedef struct {
    PyObject_HEAD
    Subject columns;
} Roles;

static PyObject *roles_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *source;
    long long highs;
    if (!PyArg_ParseTuple(args, "OL", &source, &highs)) return NULL;
    Roles *self = (Roles *)type->tp_alloc(type, 0);
    Subject *columns = self ? &self->columns : NULL;
    if (!(self SUBJECT_COLUMNS(BIND))) Py_CLEAR(self);
    return (PyObject *)self;
}

static void roles_free(Roles *self) {
    SUBJECT_COLUMNS(RELEASE)
    Py_TYPE(self)->tp_free(self);
}

static PyTypeObject RolesType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "hopfleet.maps.inference._engine.Roles",
    .tp_basicsize = sizeof(Roles),
    .tp_new = roles_new,
    .tp_dealloc = (destructor)roles_free,
};

/* Engine */

typedef struct {
    PyObject_HEAD
    Index columns;
} Engine;

static PyObject *engine_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    PyObject *source, *turns_back;
    long long highs;
    if (!PyArg_ParseTuple(args, "OLO", &source, &highs, &turns_back)) return NULL;
    Engine *self = (Engine *)type->tp_alloc(type, 0);
    Index *columns = self ? &self->columns : NULL;
    static int made;
    if (self COLUMNS(BIND)) columns->turns_back = Py_NewRef(turns_back), columns->serial = ++made;
    else Py_CLEAR(self);
    return (PyObject *)self;
}

static void engine_free(Engine *self) {
    COLUMNS(RELEASE)
    Py_XDECREF(self->columns.turns_back);
    Py_TYPE(self)->tp_free(self);
}

typedef void Writer(const Pair *, const Call *);

static bool write_all(const Index *ix, const Column *vantages, const Column *prefixes,
                      bool with_own_results, Writer write, Call *call) {
    if (setjmp(way_out)) return false;
    for (; call->number < prefixes->length; call->number++) {
        Pair pair = pair_of(ix, at(vantages, call->number), at(prefixes, call->number));
        if (!with_own_results) pair.own = NONE;
        write(&pair, call);
        reuse_slab();
    }
    return true;
}

/* A tuple of so many outputs, after the writer has had all the pairs. */
static PyObject *run(Engine *self, PyObject *pairs, Writer write, Call *call, int count) {
    Column vantages = {0}, prefixes = {0};
    PyObject *first, *second, *outputs = PyTuple_New(count);
    int with_own_results;
    bool is_done = outputs && PyArg_ParseTuple(pairs, "OOp", &first, &second, &with_own_results) &&
                   view(&vantages, first) && view(&prefixes, second);
    for (int n = 0; n < count && is_done; n++) {
        is_done = (call->out[n] = (Output *)OutputType.tp_alloc(&OutputType, 0));
        PyTuple_SET_ITEM(outputs, n, (PyObject *)call->out[n]);
    }
    if (is_done) {
        PyThreadState *state = PyEval_SaveThread();
        is_done = write_all(&self->columns, &vantages, &prefixes, with_own_results, write, call);
        free_slabs(&slab);
        PyEval_RestoreThread(state);
    }
    release(&vantages), release(&prefixes);
    if (!is_done) Py_CLEAR(outputs);
    return outputs;
}

static PyObject *engine_reference_paths(Engine *self, PyObject *args) {
    PyObject *pairs;
    Call call = {0};
    if (!PyArg_ParseTuple(args, "Op", &pairs, &call.is_masked)) return NULL;
    return run(self, pairs, write_reference_path, &call, 2);
}

static PyObject *engine_graphs(Engine *self, PyObject *pairs) {
    return run(self, pairs, write_graph, &(Call){0}, 8);
}

static PyObject *engine_paths(Engine *self, PyObject *args) {
    PyObject *pairs;
    Call call = {0};
    if (!PyArg_ParseTuple(args, "Op", &pairs, &call.is_published)) return NULL;
    return run(self, pairs, write_path, &call, 6);
}

static PyObject *engine_hops(Engine *self, PyObject *pairs) {
    return run(self, pairs, write_hops, &(Call){0}, 5);
}

static PyObject *engine_json(Engine *self, PyObject *args) {
    PyObject *pairs, *offsets, *letters, *outputs = NULL;
    Call call = {0};
    if (PyArg_ParseTuple(args, "OOO", &pairs, &offsets, &letters) && view(&call.offsets, offsets) &&
        view(&call.letters, letters))
        outputs = run(self, pairs, write_json, &call, 2);
    release(&call.offsets), release(&call.letters);
    return outputs;
}

static PyObject *about_subject(Engine *self, PyObject *args, Writer write, int count) {
    PyObject *pairs;
    Roles *roles;
    if (!PyArg_ParseTuple(args, "OO!", &pairs, &RolesType, &roles)) return NULL;
    Call call = {.subject = &roles->columns, .clear = (Id[REMEMBERED]){0}};
    return run(self, pairs, write, &call, count);
}

static PyObject *engine_parts(Engine *self, PyObject *args) {
    return about_subject(self, args, write_parts, 1);
}

static PyObject *engine_seen(Engine *self, PyObject *args) {
    return about_subject(self, args, write_seen, 1);
}

static PyObject *engine_ways_round(Engine *self, PyObject *args) {
    return about_subject(self, args, write_way_round, 3);
}

static PyTypeObject EngineType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "hopfleet.maps.inference._engine.Engine",
    .tp_basicsize = sizeof(Engine),
    .tp_new = engine_new,
    .tp_dealloc = (destructor)engine_free,
    .tp_methods = (PyMethodDef[]){
        {"spines", (PyCFunction)engine_reference_paths, METH_VARARGS},
        {"graphs", (PyCFunction)engine_graphs, METH_O},
        {"paths", (PyCFunction)engine_paths, METH_VARARGS},
        {"hops", (PyCFunction)engine_hops, METH_O},
        {"json", (PyCFunction)engine_json, METH_VARARGS},
        {"parts", (PyCFunction)engine_parts, METH_VARARGS},
        {"seen", (PyCFunction)engine_seen, METH_VARARGS},
        {"ways_round", (PyCFunction)engine_ways_round, METH_VARARGS},
        {NULL},
    },
};

static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_engine", NULL, -1};

#define CONSTANTS(X)                                                                               \
    X(WIDTH) X(END) X(SILENT) X(UNKNOWN) X(LOOP) X(UNANSWERED) X(TIME_EXCEEDED) X(LATE)            \
    X(REACH) X(VETO) X(SURE_WIDTH) X(ROUTER) X(NEAR) X(FAR) X(BARRED) X(BEFORE) X(AFTER)           \
    X(NOT_CROSSING) X(NO_WAY_ROUND) X(SEEN_WAY_ROUND)
#define FAILS_TO_ADD(name) || PyModule_AddIntMacro(module, name)

PyMODINIT_FUNC PyInit__engine(void) {
    PyObject *module = PyModule_Create(&definition);
    if (!module || PyType_Ready(&OutputType) || PyModule_AddType(module, &RolesType) ||
        PyModule_AddType(module, &EngineType) CONSTANTS(FAILS_TO_ADD))
        Py_CLEAR(module);
    return module;
}
