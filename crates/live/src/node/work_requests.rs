//! How the parcels of the messaging layer become work requests for the model's NIC.

use anyhow::Result;
use fabric_messaging::Parcel;
use fabric_model::Fabric;
use fabric_model::ids::{MessageId, NodeId};
use fabric_model::verbs::WorkRequest;

use crate::client_rows;

/// A restarted host refuses the workload's older messages, which then block their queue pairs until
/// they fail. Clients' data has a channel of its own, so that it never waits behind them.
const CLIENT_CHANNEL: u8 = u8::MAX;

/// Returns the work request that carries `parcel`. Its id lies above those of the workload.
pub(super) fn work_request_for(parcel: Parcel, fabric: &Fabric) -> Result<WorkRequest> {
    Ok(WorkRequest {
        id: MessageId(MessageId::LIMIT + parcel.ticket),
        dst: NodeId(parcel.dst),
        priority: client_rows::priority(parcel.priority)?,
        channel: CLIENT_CHANNEL,
        // The NIC's own limit is hundreds of round trips, which is a minute of a client's wall time.
        max_retry_backoff: Some(fabric.settings.nic.rto),
        payload: parcel.bytes,
    })
}

/// Returns the ticket of the parcel that message `id` carries, or `None` if it is the workload's.
pub(super) fn ticket_of(id: MessageId) -> Option<u64> {
    id.0.checked_sub(MessageId::LIMIT)
}
