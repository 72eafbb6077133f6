/* Short lists of numbers, in memory that lasts while one pair's path is worked out. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <setjmp.h>
#include <stdbool.h>
#include <stdint.h>

typedef int64_t Id; /* or a row, or a key of two halves as from `pair_key` */

enum { NONE = -1 };

#define KEY(high, low) ((Id)((uint64_t)(Id)(high) << 32) | (Id)(low))
#define HIGH(key) ((key) >> 32)
#define LOW(key) ((key) & 0xFFFFFFFF)

/* The work runs without the GIL. An error sets Python's exception, and jumps out to the call. */
static _Thread_local jmp_buf way_out;

static _Noreturn void fail(PyObject *kind, const char *message) {
    PyGILState_STATE state = PyGILState_Ensure();
    PyErr_SetString(kind, message);
    PyGILState_Release(state);
    longjmp(way_out, 1);
}

static void *needed(void *memory) {
    if (!memory) fail(PyExc_MemoryError, "out of memory");
    return memory;
}

typedef struct Slab {
    struct Slab *older;
    size_t used, room;
    Id words[];
} Slab;

static _Thread_local Slab *slab;

static void *allot(size_t bytes) {
    size_t words = (bytes + sizeof(Id) - 1) / sizeof(Id);
    Slab *own = slab;
    if (!own || own->used + words > own->room) {
        size_t room = 2 * (words + (own ? own->room : 4096));
        own = needed(malloc(sizeof(Slab) + room * sizeof(Id)));
        *own = (Slab){slab, 0, room};
        slab = own;
    }
    return &own->words[(own->used += words) - words];
}

static void *zeroed(size_t bytes) { return memset(allot(bytes), 0, bytes); }
#define ZEROED(type, count) ((type *)zeroed((count) * sizeof(type)))

static void free_slabs(Slab **newest) {
    for (Slab *own; (own = *newest); free(own)) *newest = own->older;
}

/* Ends the life of all that was allotted. */
static void reuse_slab(void) {
    if (!slab) return;
    free_slabs(&slab->older);
    slab->used = 0;
}

typedef struct {
    Id *at;
    int count, room;
} List;

/* The list may grow meanwhile. */
#define EACH(item, list)                                                                           \
    for (Id item##_n = 0, item; item##_n < (list).count && (item = (list).at[item##_n], 1);        \
         item##_n++)

/* Leaves the items for which the condition holds. */
#define KEEP(item, list, condition)                                                                \
    do {                                                                                           \
        int kept = 0;                                                                              \
        EACH(item, list) if (condition) (list).at[kept++] = item;                                  \
        (list).count = kept;                                                                       \
    } while (0)

static void enlarge(List *list) {
    Id *at = allot((list->room = 2 * list->room + 48) * sizeof(Id));
    list->at = list->count ? memcpy(at, list->at, list->count * sizeof(Id)) : at;
}

static inline void push(List *list, Id item) {
    if (list->count == list->room) enlarge(list);
    list->at[list->count++] = item;
}

static void extend(List *list, List more) {
    EACH(item, more) push(list, item);
}

static inline int position(List list, Id wanted) {
    for (int n = 0; n < list.count; n++)
        if (list.at[n] == wanted) return n;
    return NONE;
}

static inline bool holds(List list, Id wanted) { return position(list, wanted) != NONE; }

/* Its position, after adding it if it is new. */
static inline int enter(List *list, Id item) {
    int found = position(*list, item);
    if (found == NONE) push(list, item);
    return found == NONE ? list->count - 1 : found;
}

static int compare(const void *a, const void *b) {
    return (*(const Id *)a > *(const Id *)b) - (*(const Id *)a < *(const Id *)b);
}

/* And drops repeats. Most lists are short and nearly in order, which suits insertion. */
static void sort(List *list) {
    Id *at = list->at;
    int count = 0;
    if (list->count > 256) qsort(at, list->count, sizeof(Id), compare);
    EACH(item, *list) {
        int place = count;
        while (place && at[place - 1] > item) place--;
        if (place && at[place - 1] == item) continue;
        if (place < count) memmove(at + place + 1, at + place, (count - place) * sizeof(Id));
        at[place] = item;
        count++;
    }
    list->count = count;
}
