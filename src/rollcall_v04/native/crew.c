/* Sharing a kernel's items among threads. It is part of kernel.c.
 *
 * The threads are kept, and a caller waits only for items that one has begun, never for a thread to get its turn.
 * A forked child starts with none.
 */

#define MOST_HANDS (2 * MOST_THREADS) /* The agents' rows and the backup's go in side by side. */

typedef struct Crew {
    Kernel *kernel;
    const void *job;
    size_t count, grain;
    atomic_size_t next;
    size_t wanted, at_work; /* Of the kept threads. */
    struct Crew *later;
} Crew;

static struct {
    pthread_mutex_t lock; /* Of all here, and of each crew's last three fields. */
    pthread_cond_t posted, left, raised;
    Crew *crews;
    size_t count, spoken_for;
} hands;

static void forget_hands(void) {
    memset(&hands, 0, sizeof hands);
    pthread_mutex_init(&hands.lock, NULL);
    pthread_cond_init(&hands.posted, NULL), pthread_cond_init(&hands.left, NULL), pthread_cond_init(&hands.raised, NULL);
}

__attribute__((constructor)) static void prepare_hands(void) {
    forget_hands();
    pthread_atfork(NULL, NULL, forget_hands);
}

static void labour(Crew *crew) {
    for (size_t from; (from = atomic_fetch_add(&crew->next, crew->grain)) < crew->count;)
        crew->kernel(crew->job, from, crew->count - from < crew->grain ? crew->count : from + crew->grain);
}

static void *hand(void *nothing) {
    pthread_mutex_lock(&hands.lock);
    for (;;) {
        Crew *crew = hands.crews;
        while (crew && (crew->at_work == crew->wanted || crew->next >= crew->count)) crew = crew->later;
        if (!crew) {
            pthread_cond_wait(&hands.posted, &hands.lock);
            continue;
        }
        crew->at_work++;
        pthread_mutex_unlock(&hands.lock);
        labour(crew);
        pthread_mutex_lock(&hands.lock);
        if (!--crew->at_work) pthread_cond_broadcast(&hands.left);
    }
    return nothing;
}

/* They take no signals, which are the interpreter's. If none can be had, the caller does all the work. */
static void hire(size_t most) {
    sigset_t all, before;
    sigfillset(&all), pthread_sigmask(SIG_SETMASK, &all, &before);
    for (pthread_t thread; hands.count < most && !pthread_create(&thread, NULL, hand, NULL); hands.count++)
        pthread_detach(thread);
    pthread_sigmask(SIG_SETMASK, &before, NULL);
}

/* Runs a kernel, `grain` items at a time. */
static void spread(Kernel *kernel, const void *job, size_t count, size_t grain) {
    Crew crew = {.kernel = kernel, .job = job, .count = count, .grain = grain};
    size_t threads = grain == 1 ? count : count / grain / 2, cores = MOST_HANDS;
    cpu_set_t allowed;
    if (threads > 1 && !sched_getaffinity(0, sizeof allowed, &allowed) && (size_t)CPU_COUNT(&allowed) < cores)
        cores = CPU_COUNT(&allowed);
    if (threads > MOST_THREADS) threads = MOST_THREADS;
    if (threads > cores) threads = cores;
    if (threads <= 1) return labour(&crew);

    pthread_mutex_lock(&hands.lock);
    hands.spoken_for += crew.wanted = threads - 1;
    crew.later = hands.crews, hands.crews = &crew;
    const size_t most = hands.spoken_for < cores ? hands.spoken_for : cores - 1;
    if (hands.count < most) hire(most);
    pthread_mutex_unlock(&hands.lock);
    for (size_t each = 1; each < threads; each++) pthread_cond_signal(&hands.posted);

    labour(&crew);

    pthread_mutex_lock(&hands.lock);
    Crew **place = &hands.crews;
    while (*place != &crew) place = &(*place)->later;
    *place = crew.later, hands.spoken_for -= crew.wanted;
    while (crew.at_work) pthread_cond_wait(&hands.left, &hands.lock);
    pthread_mutex_unlock(&hands.lock);
}

/* Steps by which one errand tells another, or Python, how far it has come. */

void raise_flag(const void *argument, size_t from, size_t to) {
    (void)from, (void)to;
    pthread_mutex_lock(&hands.lock);
    atomic_store(*(atomic_uchar *const *)argument, 1);
    pthread_mutex_unlock(&hands.lock);
    pthread_cond_broadcast(&hands.raised);
}

void await_flag(const void *argument, size_t from, size_t to) {
    (void)from, (void)to;
    pthread_mutex_lock(&hands.lock);
    while (!**(atomic_uchar *const *)argument) pthread_cond_wait(&hands.raised, &hands.lock);
    pthread_mutex_unlock(&hands.lock);
}
