//! Sending commands that are safe to repeat.

use std::time::Duration;

use anyhow::Result;
use cellmesh_resp::Reply;
use serde_json::Value;

/// A command's name and arguments.
pub type Request = Vec<Vec<u8>>;

/// A session at one cell.
pub trait Connection {
    /// Sends all the requests, and returns a reply for each. An error reply is a reply.
    fn pipeline(&mut self, requests: &[Request]) -> Result<Vec<Reply>>;
}

const RETRIES_MAX: usize = 40;
/// A refusal that may pass waits on a move or a backlog, which takes seconds.
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub(crate) fn request(words: &[&[u8]]) -> Request {
    words.iter().map(|word| word.to_vec()).collect()
}

/// Rides out a move, a restart, and a backlog for as long as it shrinks. All requests from the first that failed go
/// again, so that their order holds.
pub(crate) fn send(connection: &mut dyn Connection, requests: &[Request]) -> Result<Vec<Reply>> {
    let mut replies = connection.pipeline(requests)?;
    let (mut retries_left, mut least_backlog) = (RETRIES_MAX, u64::MAX);
    while let Some(first_failed) = replies.iter().position(may_pass).filter(|_| retries_left > 0) {
        std::thread::sleep(RETRY_PAUSE);
        let backlog = ask_mesh(connection, "STATUS")?.ok().and_then(|status| status["backlog_bytes"].as_u64());
        match backlog.filter(|bytes| *bytes < least_backlog) {
            Some(bytes) => (retries_left, least_backlog) = (RETRIES_MAX, bytes),
            None => retries_left -= 1,
        }
        // A transaction goes again whole.
        let border = requests[..first_failed].iter().rposition(|request| matches!(&*request[0], b"MULTI" | b"EXEC"));
        let from = border.filter(|border| requests[*border][0] == b"MULTI").unwrap_or(first_failed);
        replies.truncate(from);
        replies.extend(connection.pipeline(&requests[from..])?);
    }
    Ok(replies)
}

/// The JSON that a `MESH` subcommand replies, or why the cell refused it.
pub(crate) fn ask_mesh(connection: &mut dyn Connection, subcommand: &str) -> Result<Result<Value, String>> {
    let words = Vec::from_iter(["MESH"].into_iter().chain(subcommand.split(' ')).map(str::as_bytes));
    Ok(match connection.pipeline(&[request(&words)])?.remove(0) {
        Reply::Error(text) => Err(text.into()),
        reply => Ok(serde_json::from_slice(reply.as_bytes().unwrap_or_default())?),
    })
}

fn may_pass(reply: &Reply) -> bool {
    let codes = ["BEHIND", "NOTREADY", "OVERLOAD", "UNCERTAIN"];
    matches!(reply, Reply::Error(text) if codes.iter().any(|code| text.starts_with(code)))
}
