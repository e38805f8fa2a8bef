//! Takes the faults that are still to come out of a run, for a copy that must go on without them.

use crate::fabric::Fabric;
use crate::units::Time;

impl Fabric {
    /// Puts off for ever the faults that begin at `time` or later. They stay in the list, because a node's parts and
    /// random streams depend on which faults it is to have. So the run is the same until `time`.
    pub fn put_off_faults_from(&mut self, time: Time) {
        for fault in self.faults.iter_mut().filter(|it| it.from >= time) {
            (fault.from, fault.until) = (Time::NEVER, Time::NEVER);
        }
    }
}
