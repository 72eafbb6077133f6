/* A map from objects to small numbers, for one question. Its entries take 8 bytes and it starts small
 * each time, so it stays in the cache, which a `Table` that has once grown does not. */
#include "_candidates.h"

enum { FIRST_SLOTS = 1024, DISTANCE_BITS = 8 };

static struct {
    uint64_t *slots; /* an address and then its distance, or 0 */
    size_t mask, count;
} distances;

static void clear_distances(void) {
    if (!distances.slots) distances.slots = needed(PyMem_Malloc(FIRST_SLOTS * sizeof(uint64_t)));
    memset(distances.slots, 0, FIRST_SLOTS * sizeof(uint64_t));
    distances.mask = FIRST_SLOTS - 1, distances.count = 0;
}

static inline uint64_t *slot_of(uint64_t address) {
    size_t at = address * 0x9E3779B97F4A7C15u >> 32 & distances.mask;
    while (distances.slots[at] && distances.slots[at] >> DISTANCE_BITS != address)
        at = (at + 1) & distances.mask;
    return &distances.slots[at];
}

static inline int distance_of(const void *object) {
    uint64_t slot = *slot_of((uintptr_t)object);
    return slot ? (int)(slot % (1 << DISTANCE_BITS)) : NONE;
}

static void enlarge_distances(void) {
    uint64_t *old = distances.slots;
    size_t slots = distances.mask + 1;
    distances.slots = needed(PyMem_Calloc(4 * slots, sizeof *old)), distances.mask = 4 * slots - 1;
    for (size_t i = 0; i < slots; i++)
        if (old[i]) *slot_of(old[i] >> DISTANCE_BITS) = old[i];
    PyMem_Free(old);
}

/* Whether the object is new. If not, it keeps its distance. */
static inline int add_distance(const void *object, int distance) {
    if (2 * distances.count > distances.mask) enlarge_distances();
    uint64_t *slot = slot_of((uintptr_t)object);
    if (*slot) return 0;
    *slot = (uint64_t)(uintptr_t)object << DISTANCE_BITS | distance, distances.count++;
    return 1;
}
