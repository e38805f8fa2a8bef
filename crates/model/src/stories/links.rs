//! A link that goes down and comes back.

use super::stage::{FRAME, Stage, control, pause, pfc, resume};
use crate::control::Control;
use crate::fault::Change::{Cut, Freeze, Mend, StartStorm};
use crate::ids::{PortId, Priority};
use crate::record::DropCause::CrashedOrCut;
use crate::units::Duration;

/// The link at `port` is down from 10 until 20.
fn flap(switch: &mut Stage, port: u16) -> &mut Stage {
    switch.at(10).undergoes(Cut(PortId(port))).at(20).undergoes(Mend(PortId(port)))
}

#[test]
fn what_was_queued_for_a_link_or_sent_on_it_while_it_was_down_is_lost() {
    let mut switch = Stage::switch(|_| {});
    switch.hears(0, pause()).at(1).takes(1, 1, 0);
    flap(&mut switch, 0).at(21).takes(1, 0, 1).at(22).takes(1, 0, 1).at(30);
    assert_eq!(switch.drops(), [(10, CrashedOrCut), (21, CrashedOrCut)]);
    assert_eq!(switch.said(1), "22 data#0");
}

#[test]
fn a_link_that_returns_carries_no_lossless_packet_until_the_peer_has_said_that_it_has_room() {
    let mut switch = Stage::switch(|_| {});
    // This resume was on the wire while the link was down.
    flap(&mut switch, 0).at(21).hears(0, resume());
    switch.at(30).takes(1, 1, 0).takes_as(Priority::CNP, 1, 1, 0).at(40).hears(0, resume());
    assert_eq!(switch.at(50).said(0), "20 hello, 30 data#0/6, 40 data#0");
}

#[test]
fn a_hello_is_answered_once_and_told_where_pauses_stand_and_whether_the_switch_is_frozen() {
    let hello = |is_answer| control(Control::Hello { is_answer });
    let mut switch = Stage::switch(|it| it.switch.queue_limit = Some(FRAME));
    switch.hears(3, pause()).at(1).takes(2, 0, 3).at(10).hears(0, hello(false));
    assert_eq!(switch.at(20).said(0), "1 pause, 10 pause, 10 hello-back");

    switch.undergoes(Freeze).at(30).frames(2);
    let said = switch.hears(2, hello(true)).at(40).said(2);
    assert_eq!(said, "30 resume+resume/escape, 30 silence, 30 lost[]");
}

#[test]
fn only_switches_are_told_what_links_are_down() {
    let mut switch = Stage::switch(|_| {});
    flap(&mut switch, 2).at(30).hears(0, control(Control::Hello { is_answer: true })).at(40);
    assert_eq!([switch.said(0), switch.said(3)], ["30 resume", "10 lost[5], 20 lost[]"]);
}

#[test]
fn nothing_is_sent_on_a_link_until_the_last_of_its_faults_has_ended() {
    let mut switch = Stage::switch(|_| {});
    switch.undergoes(Cut(PortId(2)));
    flap(&mut switch, 2).at(30).undergoes(StartStorm).at(40);
    assert_eq!(switch.said(2), "");
    assert!(switch.undergoes(Mend(PortId(2))).at(50).said(2).starts_with("40 hello"));
}

#[test]
fn a_pause_that_had_yet_to_be_obeyed_is_forgotten_with_its_link() {
    let mut switch = Stage::switch(|it| it.pfc.reaction = Duration::from_micros(15));
    switch.at(9).hears(0, pfc(&[Priority::CNP], &[]));
    flap(&mut switch, 0).at(30).takes_as(Priority::CNP, 1, 1, 0);
    assert_eq!(switch.at(40).said(0), "20 hello, 30 data#0/6");
}

#[test]
fn a_packet_whose_way_is_down_goes_to_another_switch_and_never_to_a_host() {
    let mut switch = Stage::switch(|_| {});
    switch.undergoes(Cut(PortId(2))).at(10).takes(1, 0, 2).at(20);
    assert_eq!([switch.said(0), switch.said(1), switch.said(3)], ["", "", "0 lost[5], 10 data#0"]);
}
