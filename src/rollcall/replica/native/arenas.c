/* Python's small objects, in huge pages that another thread has made. It is part of kernel.c.
 *
 * The rules mostly wait for memory, and each such wait is a third shorter there. See store/pages.py.
 */

#define ARENA ((size_t)1 << 20) /* Any other size is a thread's stack of frames. */
#define CHUNK (8 * ARENA)
#define ARENAS_KEPT 32 /* Further ones that are freed give their memory back. */

/* The interpreter's lock guards these. */
static char *arena_next, *arena_end, *next_chunk;
static void *freed_arenas; /* Each begins with the address of the next. */
static size_t freed_count;

static char *map_memory(size_t size) {
    char *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    return memory == MAP_FAILED ? NULL : memory;
}

/* It changes no byte, since the chunk may be in use by now. No chunk is ever unmapped. */
static void *touch_chunk(void *chunk) {
    for (size_t at = 0; at < CHUNK; at += PAGE) atomic_fetch_add((volatile atomic_uchar *)chunk + at, 0);
    return NULL;
}

static char *new_chunk(void) {
    char *chunk = map_memory(CHUNK + STRETCH);
    if (!chunk) return NULL;
    chunk += -(uintptr_t)chunk % STRETCH;
    madvise(chunk, CHUNK, MADV_HUGEPAGE);
    pthread_t thread;
    if (!pthread_create(&thread, NULL, touch_chunk, chunk)) pthread_detach(thread);
    return chunk;
}

void *take_arena(void *context, size_t size) {
    (void)context;
    if (size != ARENA) return map_memory(size);
    void *arena = freed_arenas;
    if (arena) return freed_arenas = *(void **)arena, freed_count--, arena;
    if (arena_next == arena_end) {
        if (!(arena_next = arena_end = next_chunk ? next_chunk : new_chunk())) return NULL;
        arena_end += CHUNK, next_chunk = new_chunk();
    }
    return (arena_next += ARENA) - ARENA;
}

/* It also takes those that the interpreter had mapped by itself. */
void give_arena(void *context, void *arena, size_t size) {
    (void)context;
    if (size != ARENA) return (void)munmap(arena, size);
    if (++freed_count > ARENAS_KEPT) madvise(arena, ARENA, MADV_DONTNEED);
    *(void **)arena = freed_arenas, freed_arenas = arena;
}
