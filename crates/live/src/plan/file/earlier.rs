//! Plans from before folder 5, in which the [`Essentials`] follow the model's data.
//!
//! Nothing in such a plan says where the model's data ends, so it is read from its end. The layout is the end
//! that gives every node the machine and the address which `fabric.json` lists. Before it are four numbers,
//! and those can be read backwards, because only the last byte of a number lacks the high bit.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration as WallTime;

use anyhow::{Context, Result};
use fabric_model::ids::NodeId;
use fabric_model::units::Duration;
use serde::Deserialize;

use super::{Essentials, NodeFormat};
use crate::layout::Layout;

/// What `fabric.json` has had in every release.
#[derive(Deserialize)]
struct Directory {
    nodes: Vec<ListedNode>,
}

#[derive(Deserialize)]
struct ListedNode {
    machine: usize,
    link: SocketAddr,
    /// The first release had no backups.
    backups: Option<Vec<NodeId>>,
}

/// Reads the `body` of a plan, with the help of the `directory` that is in `fabric.json`.
pub(super) fn read(body: &[u8], directory: &[u8]) -> Result<(Essentials, NodeFormat)> {
    let Directory { nodes } =
        serde_json::from_slice(directory).context("its `fabric.json` is damaged")?;
    let is_listed = |layout: &Layout| {
        let is_at = |(node, port): (&ListedNode, u32)| {
            layout.machines.get(node.machine) == Some(&node.link.ip())
                && u32::from(node.link.port()) == port
        };
        layout.this_machine < layout.machines.len()
            && layout.homes.iter().eq(nodes.iter().map(|node| &node.machine))
            && nodes.iter().zip(layout.base_port.into()..).all(is_at)
    };
    // Folder 4 began with the id and whether it was agreed, and ended with `has_load` and its number.
    let numbered = || {
        let [body @ .., 0 | 1, 4] = body else { return None };
        let (identity, rest) = postcard::take_from_bytes(body).ok()?;
        Some((read_end(rest, identity, is_listed)?, NodeFormat::Current))
    };
    let unnumbered = || {
        let (id, rest) = postcard::take_from_bytes(body).ok()?;
        let has_backups = nodes.iter().any(|node| node.backups.is_some());
        let format = if has_backups { NodeFormat::Second } else { NodeFormat::First };
        Some((read_end(rest, (id, true), is_listed)?, format))
    };
    numbered()
        .or_else(unnumbered)
        .context("its plan has an unknown format, or does not match `fabric.json`")
}

/// Undoes a mistake of commit c35146c9. Its upgrade could take 16 bytes that end with the timing and the one
/// machine on loopback for an IPv6 address. They are all still there, so they are read again.
pub(super) fn mend(misread: Essentials) -> Essentials {
    let Essentials { id, is_id_agreed, pace, silence, ref layout, ref token } = misread;
    let [IpAddr::V6(address)] = layout.machines[..] else { return misread };
    let [.., 1, 0, 127, b, c, d] = address.octets() else { return misread };
    let end = postcard::to_stdvec(&(pace, silence, layout, token, 0)).expect("it is plain data");
    let is_true = |it: &Layout| it.machines == [IpAddr::from([127, b, c, d])];
    read_end(&end, (id, is_id_agreed), is_true).unwrap_or(misread)
}

/// Reads the pace, the silence, the layout, the token and the clients' tag, with which `bytes` end.
fn read_end(
    bytes: &[u8],
    (id, is_id_agreed): (u128, bool),
    is_true_layout: impl Fn(&Layout) -> bool,
) -> Option<Essentials> {
    let (start, layout, token) = (0..bytes.len()).rev().find_map(|start| {
        let ((layout, token, _), rest) =
            postcard::take_from_bytes::<(Layout, Option<String>, u32)>(&bytes[start..]).ok()?;
        (rest.is_empty() && is_true_layout(&layout)).then_some((start, layout, token))
    })?;
    // The pace is one number and the silence is two. They follow the step, which is a number too.
    let end_of_step = (0..start).rev().filter(|&at| bytes[at] < 0x80).nth(3)?;
    let (pace, silence): (Duration, WallTime) =
        postcard::from_bytes(&bytes[end_of_step + 1..start]).ok()?;
    Some(Essentials { id, is_id_agreed, pace, silence, layout, token })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const STEP: Duration = Duration::from_picos(1_620_960);
    const PACE: Duration = Duration::from_micros(200);
    const SILENCE: WallTime = WallTime::from_secs(2);

    fn layout(machines: &[&str]) -> Layout {
        let machines = machines.iter().map(|it| it.parse().unwrap()).collect();
        Layout { machines, this_machine: 0, homes: vec![0; 5], base_port: 12_345 }
    }

    #[test]
    fn a_plan_is_read_rightly_whatever_the_models_data_ends_with() {
        let token = [None, Some("token".to_owned())];
        for machines in [&["127.205.162.208"][..], &["::1"], &["127.0.0.1", "127.0.0.2"]] {
            let layout = layout(machines);
            let listed = |id| json!({ "machine": 0, "link": layout.link_address(NodeId(id)) });
            let directory = json!({ "nodes": Vec::from_iter((0..5).map(listed)) }).to_string();
            for case in 0..1024 {
                let data = [case & 3, case >> 2 & 3, case >> 4 & 3];
                let (token, tag) = (&token[case >> 6 & 1], case >> 7);
                let end = (data, STEP, PACE, SILENCE, &layout, token, tag);
                for (body, format) in [
                    (postcard::to_stdvec(&(7_u128, end)), NodeFormat::First),
                    (postcard::to_stdvec(&(7_u128, true, end, true, 4_u32)), NodeFormat::Current),
                ] {
                    let (it, found) = read(&body.unwrap(), directory.as_bytes()).unwrap();
                    assert_eq!((it.id, it.pace, it.silence, found), (7, PACE, SILENCE, format));
                    assert_eq!((&it.layout.machines, &it.token), (&layout.machines, token));
                }
            }
        }
    }

    #[test]
    fn a_plan_that_an_earlier_upgrade_misread_is_mended() {
        let true_layout = layout(&["127.205.162.208"]);
        let end = postcard::to_stdvec(&([9_u8, 9, 9, 1, 1, 0], STEP, PACE, SILENCE, &true_layout));
        let (pace, silence, layout) = postcard::from_bytes(&end.unwrap()).unwrap();
        let misread = Essentials { id: 7, is_id_agreed: true, pace, silence, layout, token: None };
        assert!(misread.layout.machines[0].is_ipv6());
        let it = mend(misread);
        assert_eq!(
            (it.pace, it.silence, it.layout.machines),
            (PACE, SILENCE, true_layout.machines)
        );
    }
}
