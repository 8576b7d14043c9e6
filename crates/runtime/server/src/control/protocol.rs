//! Both ends of the control socket: one request, perhaps with an open file, and then reports as lines of JSON.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, ErrorKind, IoSlice, IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_crdt::CellId;
use cellmesh_settings::CellFolder;
use rustix::net::sockopt::socket_peercred;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage, SendFlags,
    recvmsg, sendmsg,
};
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

const VERSION: u8 = 1;

/// What a program asks of a running cell.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Make a consistent copy of the data, and keep it until the channel closes.
    Checkpoint,
    /// Write a courier file into the file that comes with the request.
    Pack {
        /// On a core cell, the field cell that the file is for.
        field_cell: Option<CellId>,
        /// On a field cell, whether to leave out what the core has confirmed.
        changes_only: bool,
    },
    /// Merge the courier file that comes with the request.
    Unpack,
    /// Read all of the store, and so repair any damage in it. The channel closes at the end.
    ReadAll,
    /// Remember that a whole backup has been made, for monitoring.
    NoteBackup {
        /// When it was taken.
        unix_ms: u64,
    },
}

/// What the cell says while it works on a request.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    /// The checkpoint is ready.
    Checkpoint {
        /// Its folder, relative to the cell's `data/`.
        within_data: PathBuf,
        /// Whether the cell had yet to catch up on some of its ranges.
        #[serde(default)]
        is_unfilled: bool,
    },
    /// How far the courier file has been written or read.
    Progress {
        /// The offset in the file.
        bytes: u64,
    },
    /// The courier file is on its drive, or all that was merged from it is on the cell's disk.
    Carried {
        /// The field cell that the file comes from or goes to.
        field_cell: CellId,
        /// The cell that wrote it.
        writer: CellId,
        /// The fields, members, edges and documents that were written, or that were news.
        units: u64,
        /// Homes of the ranges that this cell lacks: where more must be packed, or where the data was passed on to.
        other_homes: Vec<CellId>,
    },
    /// The request failed, for this reason.
    Failed(String),
}

/// The socket has an abstract name rather than a file, which would get in the way of copying the folder. The name comes
/// from the folder's inode, so every path to the folder leads to the same socket.
pub(super) fn address(folder: &CellFolder) -> io::Result<SocketAddr> {
    let metadata = fs::metadata(folder.path())?;
    SocketAddr::from_abstract_name(format!("cellmesh/{}/{}", metadata.dev(), metadata.ino()))
}

/// One connection to the control socket.
pub struct Channel(BufReader<UnixStream>);

impl Channel {
    /// Sends a request to the cell that runs in this folder. Returns none if no cell does.
    pub fn open(folder: &CellFolder, request: &Request, file: Option<&File>) -> Result<Option<Self>> {
        let stream = match UnixStream::connect_addr(&address(folder)?) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
            stream => stream?,
        };
        let (listener, owner) = (socket_peercred(&stream)?.uid, fs::metadata(folder.path())?.uid());
        ensure!(listener.is_root() || listener.as_raw() == owner, "the cell does not run as the folder's owner");

        let descriptors: Vec<_> = file.iter().map(AsFd::as_fd).collect();
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut attached = SendAncillaryBuffer::new(&mut space);
        attached.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(&stream, &[IoSlice::new(&[VERSION])], &mut attached, SendFlags::NOSIGNAL)?;
        let mut channel = Self(BufReader::new(stream));
        channel.write_line(request).context("the cell refused; run this as the cell's user or as root")?;
        Ok(Some(channel))
    }

    /// The cell's next report. A failure becomes an error.
    pub fn next_report(&mut self) -> Result<Report> {
        match serde_json::from_str(&self.read_line().context("the cell stopped, or refused this user")?)? {
            Report::Failed(reason) => bail!(reason),
            report => Ok(report),
        }
    }

    pub(super) fn accept(stream: UnixStream) -> Result<Self> {
        let user = socket_peercred(&stream)?.uid;
        ensure!(user.is_root() || user == geteuid(), "user {} is not the cell's", user.as_raw());
        Ok(Self(BufReader::new(stream)))
    }

    pub(super) fn receive_request(&mut self) -> Result<(Request, Option<File>)> {
        let mut version = [0];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut attached = RecvAncillaryBuffer::new(&mut space);
        recvmsg(self.0.get_ref(), &mut [IoSliceMut::new(&mut version)], &mut attached, RecvFlags::CMSG_CLOEXEC)?;
        let file = attached.drain().find_map(|message| match message {
            RecvAncillaryMessage::ScmRights(mut descriptors) => descriptors.next().map(File::from),
            _ => None,
        });
        let line = self.read_line()?;
        ensure!(version == [VERSION], "the cell runs another release of cellmesh; use its program, or restart it");
        Ok((serde_json::from_str(&line)?, file))
    }

    /// Fails once the program that asked has gone, which ends the work.
    pub(super) fn report(&mut self, report: &Report) -> Result<()> {
        self.write_line(report)
    }

    pub(super) fn wait_for_close(&mut self) {
        while self.read_line().is_ok() {}
    }

    fn write_line(&mut self, message: &impl Serialize) -> Result<()> {
        Ok(self.0.get_mut().write_all((serde_json::to_string(message)? + "\n").as_bytes())?)
    }

    fn read_line(&mut self) -> Result<String> {
        (&mut self.0).lines().next().context("the connection closed")?.map_err(Into::into)
    }
}
