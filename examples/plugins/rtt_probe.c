/* A rate control of the kind that programmable NICs run. It uses CNPs, a timer and RTT probes, and
 * reads no ACKs. It shows the interface, and has not been tuned.
 */
#include "fabric_bench.h"

struct state {
    bool awaits_answer;
};

FB_LAW("An example that holds the round trip of its probes near a target")

/* The queueing delay above which the rate falls. */
FB_PARAMETER(target, FB_TIME, 10 * FB_US, 0, 1e6 * FB_US, "2us..50us:log")
/* What a probe that is under the target adds. It is also the lowest rate. */
FB_PARAMETER(step, FB_RATE, 200e6, 1e6, 1e12, "50Mbps..5Gbps:log")
/* The share of the rate that a late probe or a CNP takes away. */
FB_PARAMETER(decrease, FB_NUMBER, 0.2, 0, 1, "0.05..0.5")

static void set_rate(struct fb_qp *qp, double rate) {
    if (rate < step) rate = step;
    qp->rate = rate < qp->line_rate ? rate : qp->line_rate;
}

void declare_needs(struct fb_needs *needs) {
    *needs = (struct fb_needs){
        .ecn_kmin = 400000, .ecn_kmax = 1600000, .ecn_pmax = 0.2,
        .cnps = true, .cnp_interval = 4 * FB_US, .ack_every = 256,
    };
}

/* One probe is under way at a time. */
void on_sent(struct state *s, struct fb_qp *qp, uint64_t bytes) {
    if (s->awaits_answer) return;
    s->awaits_answer = true;
    qp->wants_rtt = true;
    qp->timer = qp->now + 100 * qp->base_rtt;
}

void on_rtt(struct state *s, struct fb_qp *qp, uint64_t rtt) {
    s->awaits_answer = false;
    qp->timer = FB_NEVER;
    set_rate(qp, rtt > qp->base_rtt + target ? qp->rate * (1 - decrease) : qp->rate + step);
}

/* The probe counts as lost, so the next packet sends another. */
void on_timer(struct state *s, struct fb_qp *qp) { s->awaits_answer = false; }

void on_cnp(struct state *s, struct fb_qp *qp) { set_rate(qp, qp->rate * (1 - decrease)); }
