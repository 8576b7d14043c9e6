//! Drives client connections: one task for each.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_session::{Account, Connection, Service, Users};
use cellmesh_settings::CellSettings;
use tokio::net::{TcpListener, TcpStream};

use crate::forward::{alarm, notifying_waker};
use crate::{Clock, Storage};

const READ_BYTES: usize = 16 << 10;
/// Accepting fails while the process is out of file descriptors.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub(crate) fn users(settings: &CellSettings) -> Result<Users> {
    let accounts = settings.users.iter().cloned().map(|user| Account {
        name: user.name,
        rules: user.rules,
        verify: Box::new(move |password| user.password.verify(password)),
    });
    Ok(Users::new(accounts.collect())?)
}

pub(crate) async fn accept(listener: TcpListener, service: Arc<Service>, storage: Storage, clock: Clock) {
    loop {
        match listener.accept().await {
            Ok((stream, address)) => {
                let connection = Connection::new(service.clone(), address.to_string());
                tokio::spawn(serve(stream, connection, storage.clone(), clock));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve(mut stream: TcpStream, mut connection: Connection, storage: Storage, clock: Clock) -> io::Result<()> {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    stream.set_nodelay(true)?;
    let (mut reader, mut writer) = stream.split();
    let ((woken, waker), mut input) = (notifying_waker(), Vec::with_capacity(READ_BYTES));
    let (mut must_poll, mut wake_at) = (true, None);
    loop {
        if std::mem::replace(&mut must_poll, true) {
            wake_at = connection.poll(&input, &waker, clock.now());
            input.clear();
        }
        if connection.is_finished() {
            return Ok(());
        }
        connection.output();
        let (wants_input, awaited) = (connection.wants_input(), connection.awaited_lsn());
        let output = connection.output();
        tokio::select! {
            biased;
            count = writer.write(output), if !output.is_empty() => must_poll = connection.sent(count?),
            count = reader.read_buf(&mut input), if wants_input => if count? == 0 {
                connection.handle_end(clock.now());
            },
            synced = storage.synced(awaited.unwrap_or_default()), if awaited.is_some() => {
                synced.map_err(io::Error::other)?;
                must_poll = false;
            }
            () = woken.notified() => {}
            () = alarm(clock, wake_at) => {}
        }
    }
}
