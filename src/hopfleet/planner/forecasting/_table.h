/* A growing array, and a hash table whose keys are pairs of pointers. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdint.h>

static void *needed(void *memory) {
    if (!memory) Py_FatalError("out of memory");
    return memory;
}

#define ARRAY(type) struct { type *at; int count, room; }
/* A new last item. It may move the others. */
#define PUSH(array)                                                                                \
    ((array).count == (array).room                                                                 \
         ? (array).at = needed(PyMem_Realloc(                                                      \
               (array).at, ((array).room = 2 * (array).room + 1) * sizeof *(array).at))            \
         : 0,                                                                                      \
     &(array).at[(array).count++])

typedef struct {
    const void *a, *b;
    int value;
    unsigned age; /* the entry is free unless this is the table's */
} Entry;

typedef struct {
    Entry *entries;
    size_t mask, count;
    unsigned age;
} Table;

enum { NONE = -1 };

/* Call before its first use, too. */
static void clear(Table *table) {
    table->count = 0;
    if (!table->entries) {
        table->mask = 255;
        table->entries = needed(PyMem_Calloc(table->mask + 1, sizeof(Entry)));
    }
    if (!++table->age) {
        memset(table->entries, 0, (table->mask + 1) * sizeof(Entry));
        table->age = 1;
    }
}

static inline Entry *home(const Table *table, const void *a, const void *b) {
    uint64_t hash = ((uintptr_t)a + (uintptr_t)b * 0xC2B2AE3D27D4EB4Fu) * 0x9E3779B97F4A7C15u;
    return &table->entries[hash >> 32 & table->mask];
}

static inline Entry *seek(const Table *table, const void *a, const void *b) {
    Entry *entry = home(table, a, b);
    while (entry->age == table->age && (entry->a != a || entry->b != b))
        entry = entry == table->entries + table->mask ? table->entries : entry + 1;
    return entry;
}

static inline int get(const Table *table, const void *a, const void *b) {
    Entry *entry = seek(table, a, b);
    return entry->age == table->age ? entry->value : NONE;
}

static void enlarge(Table *table) {
    Table old = *table;
    table->mask = 2 * old.mask + 1;
    table->entries = needed(PyMem_Calloc(table->mask + 1, sizeof(Entry)));
    for (Entry *entry = old.entries; entry <= old.entries + old.mask; entry++)
        if (entry->age == old.age) *seek(table, entry->a, entry->b) = *entry;
    PyMem_Free(old.entries);
}

/* Where a key's value is, until the next call. That of a new key is NONE. */
static inline int *place(Table *table, const void *a, const void *b) {
    if (2 * table->count > table->mask) enlarge(table);
    Entry *entry = seek(table, a, b);
    if (entry->age != table->age) {
        *entry = (Entry){a, b, NONE, table->age};
        table->count++;
    }
    return &entry->value;
}
