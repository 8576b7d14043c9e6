//! The files of large values that are still arriving. Each has a folder under `data/`, which outlasts a restart.
//!
//! Nothing here is synced. What a power cut takes is sent again.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::sync::Arc;

use cellmesh_sync::{Scratches, Spool};

use crate::Options;
use crate::storage::link_bytes;

const PREFIX: &str = "arriving-";
const LABEL: &str = "label";

/// It is deleted with the last of its files.
struct Folder(PathBuf);

impl Drop for Folder {
    fn drop(&mut self) {
        // What stays is found again at the next start.
        fs::remove_dir_all(&self.0).ok();
    }
}

struct Piece {
    file: File,
    _folder: Arc<Folder>,
}

impl Read for Piece {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

impl Write for Piece {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Seek for Piece {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

fn scratches(folder: Folder) -> io::Result<Scratches> {
    let folder = Arc::new(folder);
    let open = |name| {
        let file = File::options().read(true).write(true).create(true).truncate(false).open(folder.0.join(name))?;
        io::Result::Ok(Box::new(Piece { file, _folder: folder.clone() }))
    };
    Ok([open("basis")?, open("arrived")?])
}

/// The cell's spool, with what had arrived before this start.
pub(crate) fn open(options: &Options) -> Spool {
    let data = options.folder.data_path();
    let earlier = fs::read_dir(&data).into_iter().flatten().flatten();
    let begin = move |label: &[u8]| {
        let folder = Folder(tempfile::Builder::new().prefix(PREFIX).tempdir_in(&data)?.keep());
        fs::write(folder.0.join(LABEL), label)?;
        scratches(folder)
    };
    let spool = Spool::new(begin, link_bytes(options.memory_bytes as usize));
    for entry in earlier.filter(|entry| entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes())) {
        let folder = Folder(entry.path());
        if let (Ok(label), Ok(files)) = (fs::read(folder.0.join(LABEL)), scratches(folder)) {
            spool.recall(&label, files);
        }
    }
    spool
}
