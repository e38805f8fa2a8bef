/* DCTCP (Alizadeh et al., SIGCOMM 2010). It gives the same digests as the built-in `dctcp`.
 *
 * The sender tracks the share of its packets that are marked, and cuts its window by half that share,
 * at most once a window. The window is kept as a rate, so that pacing goes on below one packet.
 */
#include "fabric_bench.h"

struct state {
    double rate; /* The window divided by the base RTT. It may be above the line rate. */
    double alpha;
    uint64_t round_ends_at;
    uint64_t acked_in_round;
    uint64_t marked_in_round;
    uint64_t max_in_flight; /* The most that has been in flight in this round. */
    uint64_t reduced_until; /* No further cut is made until an ACK passes this offset. */
    uint64_t sent;
    bool has_round;
    bool is_reduced;
};

FB_LAW("DCTCP in C: a window cut by the share of packets that are marked")

/* The weight of each round in alpha. */
FB_PARAMETER(gain, FB_NUMBER, 0.0625, 1e-9, 1, "0.004..0.5:log")
FB_PARAMETER(initial_alpha, FB_NUMBER, 1, 1e-9, 1, "0.125..1.0:log")
/* The rate gained in a round without a cut. With 0 the window gains a packet, as in TCP. */
FB_PARAMETER(additive_increase, FB_RATE, 0, 0, 1e13, "20Mbps..5Gbps:log")
/* Whether the window stops at what the line carries in a base RTT. */
FB_PARAMETER(caps_window, FB_FLAG, false, false, true, "false,true")
FB_PARAMETER(min_rate, FB_RATE, 50e6, 1e3, 1e13, "")

/* The picoseconds that a byte takes at 1 bit/s. */
#define BYTE_PICOS 8e12

static double within(double value, double floor, double ceiling) {
    value = value < floor ? floor : value;
    return value > ceiling ? ceiling : value;
}

static uint64_t minus(uint64_t a, uint64_t b) { return a > b ? a - b : 0; }

static double window_of(const struct state *s, const struct fb_qp *qp) {
    return s->rate * qp->base_rtt / BYTE_PICOS;
}

static double one_packet(const struct fb_qp *qp) { return qp->packet * BYTE_PICOS / qp->base_rtt; }

static void set_rate(struct state *s, struct fb_qp *qp, double rate) {
    s->rate = rate;
    qp->rate = within(rate, min_rate, qp->line_rate);
    qp->window = window_of(s, qp);
}

static void cut_to(struct state *s, struct fb_qp *qp, double rate) {
    set_rate(s, qp, within(rate, min_rate, s->rate));
    s->is_reduced = true;
    s->reduced_until = s->sent;
}

static void increase(struct state *s, struct fb_qp *qp) {
    double raised = s->rate + (additive_increase > 0 ? additive_increase : one_packet(qp));
    /* A window that the sender does not fill says nothing about the fabric, so it must not grow. */
    if (s->max_in_flight >= window_of(s, qp) && !caps_window)
        set_rate(s, qp, raised);
    else if (s->rate < qp->line_rate)
        set_rate(s, qp, within(raised, min_rate, qp->line_rate));
}

/* Counts the ACK towards alpha, and says whether it begins a new round. */
static bool observe(struct state *s, const struct fb_qp *qp, const struct fb_ack *ack) {
    s->acked_in_round += ack->newly_acked;
    if (ack->is_marked) s->marked_in_round += minus(ack->newly_acked, qp->packet * ack->coalesced);
    if (s->has_round) {
        if (ack->acked <= s->round_ends_at) return false;
        double share = (double)s->marked_in_round / (s->acked_in_round ? s->acked_in_round : 1);
        s->alpha = (1 - gain) * s->alpha + gain * share;
        s->acked_in_round = 0;
        s->marked_in_round = 0;
    }
    s->has_round = true;
    s->round_ends_at = ack->sent;
    return true;
}

void declare_needs(struct fb_needs *needs) {
    *needs = (struct fb_needs){.ecn_kmin = 300000, .ecn_kmax = 300000, .ecn_pmax = 1, .ack_every = 2};
}

void on_start(struct state *s, struct fb_qp *qp) {
    s->alpha = initial_alpha;
    set_rate(s, qp, qp->line_rate);
}

void on_ack(struct state *s, struct fb_qp *qp, const struct fb_ack *ack) {
    s->sent = ack->sent;
    uint64_t in_flight = minus(ack->sent, ack->acked) + ack->newly_acked;
    if (in_flight > s->max_in_flight) s->max_in_flight = in_flight;
    bool is_new_round = observe(s, qp, ack);
    if (ack->acked > s->reduced_until) s->is_reduced = false;
    if (ack->is_marked && !s->is_reduced) cut_to(s, qp, s->rate * (1 - s->alpha / 2));
    if (is_new_round) {
        if (!s->is_reduced) increase(s, qp);
        s->max_in_flight = 0;
    }
}

void on_loss(struct state *s, struct fb_qp *qp) {
    if (!s->is_reduced) cut_to(s, qp, s->rate * 0.5);
}

/* A sender whose packets are all trimmed gets no ACK, so each round trip with trims halves the window. */
void on_trim(struct state *s, struct fb_qp *qp, const struct fb_trim *trim) {
    if (trim->is_first_in_round_trip) cut_to(s, qp, within(s->rate * 0.5, one_packet(qp), s->rate));
}
