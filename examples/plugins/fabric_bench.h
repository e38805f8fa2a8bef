/* The interface between fabric-bench and a control law. See docs/plugins.md.
 *
 * A law names its state with FB_LAW, and defines any of the functions that are
 * declared below. Rates are in bit/s, sizes in bytes and times in picoseconds. There is no C library.
 */
#ifndef FABRIC_BENCH_H
#define FABRIC_BENCH_H

#include <stdbool.h>
#include <stdint.h>

#define FB_NS UINT64_C(1000)
#define FB_US UINT64_C(1000000)
#define FB_NEVER UINT64_MAX
#define FB_NO_WINDOW __builtin_inf()
#define FB_MAX_HOPS 16

/* What the law keeps for each queue pair (QP). The law defines it, and it begins as zeros. */
struct state;

/* The QP for which a function is called. */
struct fb_qp {
    /* The law sets these. Each keeps its value from one call to the next. */
    double rate;        /* The pacing rate, from 1 kb/s to line_rate. It begins as line_rate. */
    double window;      /* The congestion window, above 0. It begins as FB_NO_WINDOW. */
    uint64_t timer;     /* When to call on_timer. It begins as FB_NEVER, and is so again in on_timer. */
    uint64_t wants_rtt; /* Set it to send an RTT probe with the next data packet, which clears it. */

    const uint64_t now; /* It is 0 in on_start. */
    const double line_rate;
    const uint64_t base_rtt;    /* The longest unloaded round trip of this QP's paths. */
    const uint64_t network_rtt; /* The longest base_rtt of any QP of the run. */
    const uint64_t packet;      /* What a full packet takes of the window. */
    const uint64_t is_trimmed;  /* Whether full queues trim this QP's packets. */
};

/* In-band telemetry: the state of a switch's egress port when a packet left it. */
struct fb_hop {
    uint64_t at;
    uint64_t sent;   /* All that the port had sent before. */
    uint64_t queued; /* What remained in the packet's queue. */
    double rate;
};

/* `acked` and `sent` are offsets in the QP's stream of bytes. They are not sums of what on_sent reports: they
 * pass over a message that fails, and do not return to 0 when a crash of the sender resets the law's state. */
struct fb_ack {
    uint64_t acked;       /* All that has been acknowledged in order so far. */
    uint64_t newly_acked; /* What this ACK is the first to cover, in order or selectively. It may be 0. */
    uint64_t sent;        /* Where the next packet begins. Going back lowers it, but never below `acked`. */
    uint64_t in_flight;
    uint64_t rtt;
    uint64_t coalesced; /* The full packets that it covers besides the one that caused it. */
    uint64_t is_marked; /* Whether the packet that caused it had an ECN mark. */
    uint64_t switches;  /* How many switches it crossed. */
    /* These are 0 unless the law needs telemetry. */
    uint64_t path; /* A hash of the packet's path. */
    uint64_t hop_count;
    struct fb_hop hops[FB_MAX_HOPS];
};

/* The NACK of a packet that a switch has trimmed. */
struct fb_trim {
    uint64_t bytes;
    uint64_t in_flight;
    uint64_t rtt;
    uint64_t is_last_hop;
    uint64_t is_marked;
    uint64_t is_first_in_round_trip;
};

/* What the law needs from switches and receivers. It begins as zeros, which ask for nothing. */
struct fb_needs {
    /* Switches mark if ecn_pmax is above 0. These thresholds are for 100 Gb/s, and a scenario can replace them. */
    uint64_t ecn_kmin;
    uint64_t ecn_kmax;
    double ecn_pmax;
    uint64_t cnps;         /* Whether receivers answer marks with CNPs. */
    uint64_t cnp_interval; /* The least time between two CNPs. */
    uint64_t ack_every;    /* How many packets one ACK may cover, up to 256. */
    uint64_t telemetry;    /* Whether ACKs carry in-band telemetry. */
};

#define FB_EXPORT(name) __attribute__((export_name(name)))

FB_EXPORT("on_start") void on_start(struct state *, struct fb_qp *);
FB_EXPORT("on_ack") void on_ack(struct state *, struct fb_qp *, const struct fb_ack *);
FB_EXPORT("on_cnp") void on_cnp(struct state *, struct fb_qp *);
FB_EXPORT("on_sent") void on_sent(struct state *, struct fb_qp *, uint64_t bytes);
FB_EXPORT("on_loss") void on_loss(struct state *, struct fb_qp *);
/* If a law has no on_trim, the first trim of each round trip is a loss. */
FB_EXPORT("on_trim") void on_trim(struct state *, struct fb_qp *, const struct fb_trim *);
FB_EXPORT("on_timer") void on_timer(struct state *, struct fb_qp *);
/* The answer to an RTT probe. A probe or its answer can be lost. */
FB_EXPORT("on_rtt") void on_rtt(struct state *, struct fb_qp *, uint64_t rtt);
FB_EXPORT("declare_needs") void declare_needs(struct fb_needs *);

struct fb_law {
    uint32_t version;
    uint32_t state_size;
    const char *summary;
};

/* Declares the law, after its `struct state`. The summary is one line, which verdicts repeat. */
#define FB_LAW(summary)                                                      \
    FB_EXPORT("fb_law") const struct fb_law *fb_law(void) {                  \
        static const struct fb_law law = {1, sizeof(struct state), summary}; \
        return &law;                                                         \
    }

/* How a scenario writes a parameter: as 0.5, true, "50Mbps", "10us" or "64KiB". */
enum fb_kind { FB_NUMBER, FB_FLAG, FB_RATE, FB_TIME, FB_SIZE };

struct fb_parameter {
    double least, most;
    double *value;
    uint32_t kind;
    const char *search;
};

/* Declares a parameter, which the law reads as the double `name`. Values outside least..most are
 * refused. `search` is what `advise` and `tune` try, in the notation of `sweep --vary`, or "". */
#define FB_PARAMETER(name, kind, initial, least, most, search)                             \
    static double name = initial;                                                          \
    FB_EXPORT("fb_parameter_" #name) const struct fb_parameter *fb_parameter_##name(void) { \
        static const struct fb_parameter fb_own = {least, most, &name, kind, search};      \
        return &fb_own;                                                                    \
    }

#endif
