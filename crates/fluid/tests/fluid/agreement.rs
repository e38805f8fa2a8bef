//! The fluid engine against the packet engine, on loads that are small and not chaotic.

use crate::harness::{Figures, assert_near, experiment, fluid, packets};

/// Asserts that the load with the tag `load` moves the same bytes in both engines, and ends within this
/// `share` of the time.
#[track_caller]
fn assert_agree(text: &str, scheme: &str, sets: &[&str], share: f64) -> [Figures; 2] {
    let experiment = experiment(text, scheme, sets);
    let both = [fluid, packets].map(|run| Figures::of(&experiment, &run(&experiment)));
    println!("{scheme} {sets:?}: {both:?}");
    let [fluid, packets] = both.each_ref().map(|figures| &figures.loads["load"]);
    assert_eq!(fluid.bytes, packets.bytes);
    assert_near(fluid.end, packets.end, share);
    both
}

#[test]
fn collectives_on_an_idle_fabric_take_as_long_as_with_packets() {
    for (collective, bytes) in
        [("all-reduce", "64KiB"), ("all-reduce", "32MiB"), ("all-to-all", "16MiB")]
    {
        let text = format!(
            "topology = {{ kind = 'star', hosts = 8 }}
             servers.gpus = 2
             training = [{{ tag = 'load', ranks = 'all', bytes = '{bytes}', collective = '{collective}' }}]"
        );
        assert_agree(&text, "dcqcn", &[], 0.03);
    }
}
