//! Requests from a program on the cell's own host: backups and courier files.
//!
//! They expose all of the cell's data, so they are not client commands. They come over a local socket, and only from
//! the cell's own user or root, who could read its folder anyway.

mod courier;
mod protocol;

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use cellmesh_crdt::Blob;
use cellmesh_map::Map;
use cellmesh_net::Network;
use cellmesh_replica::{Note, Replica};
use cellmesh_settings::CellFolder;
use parking_lot::Mutex;
pub use protocol::{Channel, Report, Request};
use tokio::runtime::Handle;

use self::courier::Passing;
pub(crate) use self::courier::{Intake, State};
use crate::{Clock, MeshHandle, Storage};

/// Within `data/`, so that it is on the same file system and shares the files of the store by hard links.
const CHECKPOINT_FOLDER: &str = "checkpoint";

const LAST_BACKUP_NOTE: &[u8] = b"server/last-backup";

/// When the last whole backup of the running cell was taken, in Unix milliseconds.
pub(crate) fn last_backup_ms(replica: &Replica) -> Option<u64> {
    Some(u64::from_le_bytes(replica.note(LAST_BACKUP_NOTE).ok()??[..].try_into().ok()?))
}

pub(crate) struct Control {
    folder: CellFolder,
    storage: Storage,
    mesh: MeshHandle,
    intake: Intake,
    passing: Passing,
    /// Held for the whole of a request. They are heavy, and share one checkpoint folder.
    turn: Mutex<()>,
}

impl Control {
    pub(crate) fn start(
        folder: &CellFolder,
        network: &Network,
        storage: &Storage,
        mesh: MeshHandle,
        clock: Clock,
    ) -> Result<()> {
        // A crash during a backup leaves one behind, which would keep the store from freeing space.
        remove_checkpoint(&folder.data_path().join(CHECKPOINT_FOLDER))?;
        let listener =
            UnixListener::bind_addr(&protocol::address(folder)?).context("cannot open the control socket")?;
        listener.set_nonblocking(true)?;
        let (folder, storage) = (folder.clone(), storage.clone());
        let intake = Intake { storage: storage.clone(), view: mesh.view(), clock, runtime: Handle::current() };
        let passing = Passing::start(network, intake.clone());
        let control = Arc::new(Self { folder, storage, mesh, intake, passing, turn: Mutex::default() });
        tokio::spawn(control.accept_all(listener.try_into()?));
        Ok(())
    }

    async fn accept_all(self: Arc<Self>, listener: tokio::net::UnixListener) {
        loop {
            if let Err(error) = self.clone().admit_next(&listener).await {
                tracing::warn!(%error, "refused a control connection");
                tokio::time::sleep(cellmesh_net::PAUSE_AFTER_ACCEPT_ERROR).await;
            }
        }
    }

    /// A request may take hours, so it gets a thread outside the runtime's small pool.
    async fn admit_next(self: Arc<Self>, listener: &tokio::net::UnixListener) -> Result<()> {
        let stream = listener.accept().await?.0.into_std()?;
        stream.set_nonblocking(false)?;
        let channel = Channel::accept(stream)?;
        std::thread::Builder::new().name("control".into()).spawn(move || self.answer(channel))?;
        Ok(())
    }

    fn answer(&self, mut channel: Channel) {
        if let Err(error) =
            channel.receive_request().and_then(|(request, file)| self.serve(request, file, &mut channel))
        {
            tracing::warn!(error = format!("{error:#}"), "a control request failed");
            // The program that asked may be gone.
            _ = channel.report(&Report::Failed(format!("{error:#}")));
        }
    }

    fn serve(&self, request: Request, file: Option<File>, channel: &mut Channel) -> Result<()> {
        let _turn = self.turn.lock();
        tracing::info!(?request, "serving a control request");
        let file = file.ok_or_else(|| anyhow!("the request came without a file"));
        match request {
            Request::Checkpoint => self.lend_checkpoint(channel),
            Request::Pack { field_cell, changes_only } => self.pack(field_cell, changes_only, &file?, channel),
            Request::Unpack => self.unpack(&file?, channel),
            Request::ReadAll => Ok(self.storage.replica().read_all()?),
            Request::NoteBackup { unix_ms } => {
                let note = Note { name: LAST_BACKUP_NOTE.into(), value: Some(Blob::new(&unix_ms.to_le_bytes())) };
                Ok(self.storage.replica().put_notes(vec![note]).map(drop)?)
            }
        }
    }

    fn lend_checkpoint(&self, channel: &mut Channel) -> Result<()> {
        let path = self.folder.data_path().join(CHECKPOINT_FOLDER);
        let view = self.intake.view.borrow().clone();
        let is_filled =
            |map: &Arc<Map>| map.held_by(&view.cell).iter().all(|span| view.served.gaps(span).next().is_none());
        let is_unfilled = !view.map.as_ref().is_some_and(is_filled);
        let lent = self.storage.checkpoint(&path).and_then(|()| {
            channel.report(&Report::Checkpoint { within_data: CHECKPOINT_FOLDER.into(), is_unfilled })?;
            channel.wait_for_close();
            Ok(())
        });
        remove_checkpoint(&path).and(lent)
    }
}

fn remove_checkpoint(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error).context("cannot remove an old checkpoint"),
        _ => Ok(()),
    }
}
