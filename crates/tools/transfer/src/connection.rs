//! Sending commands that are safe to repeat.

use std::time::Duration;

use anyhow::Result;
use cellmesh_resp::Reply;

/// A command's name and arguments.
pub type Request = Vec<Vec<u8>>;

/// A session at one cell.
pub trait Connection {
    /// Sends all the requests, and returns a reply for each. An error reply is a reply.
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>>;
}

const RETRIES_MAX: usize = 40;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(crate) fn request(words: &[&[u8]]) -> Request {
    words.iter().map(|word| word.to_vec()).collect()
}

/// Rides out a move or a restart. All requests from the first that failed go again, so that their order holds.
pub(crate) fn send(connection: &mut dyn Connection, requests: &[Request]) -> Result<Vec<Reply>> {
    let mut replies = connection.pipeline(requests)?;
    for _ in 0..RETRIES_MAX {
        let Some(first_failed) = replies.iter().position(may_pass) else { break };
        std::thread::sleep(RETRY_PAUSE);
        replies.truncate(first_failed);
        replies.extend(connection.pipeline(&requests[first_failed..])?);
    }
    Ok(replies)
}

fn may_pass(reply: &Reply) -> bool {
    let codes = ["BEHIND", "NOTREADY", "UNCERTAIN"];
    matches!(reply, Reply::Error(text) if codes.iter().any(|code| text.starts_with(code)))
}
