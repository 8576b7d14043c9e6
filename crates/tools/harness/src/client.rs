//! One connection to a RESP server, with pipelining.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BytesMut};
use cellmesh_resp::{Reply, parse_reply};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpStream, ToSocketAddrs};
use tokio::time::timeout;

use crate::{Command, PATIENCE, ReplyExt, command, render};

/// A machine that loses power closes no connection, so a client that only listens must probe to find that it is gone.
const PROBE_AFTER: Duration = Duration::from_secs(2);

const READ_BYTES: usize = 64 * 1024;

/// A session. After a call that failed or was cancelled, replies no longer match requests: drop it.
pub struct Client {
    requests: Requests,
    replies: Replies,
}

impl Client {
    /// Connects, and authenticates if there is a password.
    pub async fn connect(address: impl ToSocketAddrs + std::fmt::Display, password: Option<&str>) -> Result<Self> {
        let stream = TcpStream::connect(&address).await.with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        SockRef::from(&stream)
            .set_tcp_keepalive(&TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER))?;
        let (reader, writer) = stream.into_split();
        let mut client = Self {
            requests: Requests { writer, unsent: Vec::new() },
            replies: Replies { reader, unparsed: BytesMut::new() },
        };
        if let Some(password) = password {
            client.call(command!["AUTH", password]).await?.accepted()?;
        }
        Ok(client)
    }

    /// Sends one command and returns its reply, which may be an error reply.
    pub async fn call(&mut self, command: impl Into<Command>) -> Result<Reply> {
        self.pipeline(&[command.into()]).await?.pop().context("no reply")
    }

    /// Like [`Client::call`], but an error reply is an error too.
    pub async fn run(&mut self, command: impl Into<Command>) -> Result<Reply> {
        let command = command.into();
        self.call(&command).await.and_then(Reply::accepted).with_context(|| format!("{command:?} failed"))
    }

    /// Like [`Client::call`], with the reply as [`render`] shows it.
    pub async fn show(&mut self, command: impl Into<Command>) -> Result<String> {
        Ok(render(&self.call(command).await?))
    }

    /// Sends all the commands at once and returns their replies in order.
    pub async fn pipeline(&mut self, commands: &[Command]) -> Result<Vec<Reply>> {
        commands.iter().for_each(|command| self.requests.push(command));
        // Reading while writing keeps a long pipeline from filling both directions and blocking for ever.
        let read_all = async {
            let mut replies = Vec::with_capacity(commands.len());
            for command in commands {
                let reply = match self.replies.buffered()? {
                    Some(reply) => reply,
                    None => timeout(PATIENCE, self.replies.next())
                        .await
                        .with_context(|| format!("no reply to {command:?} in {PATIENCE:?}"))??,
                };
                replies.push(reply);
            }
            Ok(replies)
        };
        Ok(tokio::try_join!(self.requests.flush(), read_all)?.1)
    }

    /// Separates the two directions, for load that sends without waiting for replies.
    pub fn split(self) -> (Requests, Replies) {
        (self.requests, self.replies)
    }
}

/// The sending half of a [`Client`].
pub struct Requests {
    writer: OwnedWriteHalf,
    unsent: Vec<u8>,
}

impl Requests {
    /// Queues a command for the next flush.
    pub fn push(&mut self, command: &Command) {
        command.write(&mut self.unsent);
    }

    /// Sends what is queued.
    pub async fn flush(&mut self) -> Result<()> {
        self.writer.write_all(&self.unsent).await.context("the connection broke")?;
        self.unsent.clear();
        Ok(())
    }
}

/// The receiving half of a [`Client`].
pub struct Replies {
    reader: OwnedReadHalf,
    unparsed: BytesMut,
}

impl Replies {
    /// Waits for the next reply, without a time limit.
    pub async fn next(&mut self) -> Result<Reply> {
        loop {
            if let Some(reply) = self.buffered()? {
                return Ok(reply);
            }
            // The parser starts over on each try, so the buffer grows geometrically to keep tries few.
            if self.unparsed.capacity() - self.unparsed.len() < READ_BYTES / 4 {
                self.unparsed.reserve(READ_BYTES.max(self.unparsed.len()));
            }
            let count = self.reader.read_buf(&mut self.unparsed).await.context("the connection broke")?;
            ensure!(count > 0, std::io::Error::other("the server closed the connection"));
        }
    }

    fn buffered(&mut self) -> Result<Option<Reply>> {
        Ok(parse_reply(&self.unparsed)?.map(|(reply, length)| {
            self.unparsed.advance(length);
            reply
        }))
    }
}
