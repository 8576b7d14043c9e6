//! Forwarding, for this crate's kinds of work.

use cellmesh_crdt::Blob;
pub(crate) use cellmesh_forward::{
    Failure, Goal, Mailbox, Outcome, SessionId, Submission, Table, Ticket, Written, decode_value,
};
use cellmesh_resp::is_one_reply;

use crate::access::User;
use crate::work::Work;

pub(crate) type Job = cellmesh_forward::Job<Work>;
pub(crate) type Letter = cellmesh_forward::Letter<Work>;

impl cellmesh_forward::Work for Work {
    fn nothing() -> Self {
        Self::Command(Blob::default())
    }

    fn has_token(&self) -> bool {
        matches!(self, Self::Recall { .. }) || matches!(self, Self::Script(script) if script.attempt.is_some())
    }

    fn is_walk(&self) -> bool {
        matches!(self, Self::Scan(_) | Self::Changes(_) | Self::Median(_))
    }

    fn fits(&self, reply: &[u8]) -> bool {
        !matches!(self, Self::Command(_) | Self::Read(..) | Self::Script(_) | Self::Change(_)) || is_one_reply(reply)
    }
}

impl cellmesh_forward::Login for User {
    fn index(&self) -> u16 {
        self.index
    }

    fn credentials(&self) -> Blob {
        postcard::to_stdvec(&self.credentials()).expect("credentials are plain data").into()
    }
}
