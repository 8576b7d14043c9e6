//! A blocking connection to one cell, for the subcommands that only ask and tell.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_settings::Address;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::Value;

/// Room for a satellite link to lose two packets.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// Longer than a cell takes to give up on a change to the map.
const REPLY_TIME_MAX: Duration = Duration::from_secs(60);
const OVERLOAD_PAUSE: Duration = Duration::from_millis(250);

/// The options that say which cell to ask.
#[derive(clap::Args)]
pub struct Target {
    /// The cell's host
    #[arg(long, env = "CELLMESH_HOST", default_value = "127.0.0.1")]
    host: String,
    /// The cell's client port
    #[arg(long, short, env = "CELLMESH_PORT", default_value_t = crate::CLIENT_PORT_DEFAULT)]
    port: u16,
    /// The user to sign in as
    #[arg(long, env = "CELLMESH_USER", default_value = "default")]
    user: String,
    /// The user's password. Prefer the variable, which other users of this machine cannot see
    #[arg(long, env = "CELLMESH_PASSWORD", hide_env_values = true)]
    password: Option<String>,
    // It gains a password and data that cannot be read on the way. It is off because only a `client_tls` port speaks it;
    // turn it on across a network that is not trusted. The gain was not measured. See journal/users.md.
    /// Use TLS, at the cell's `client_tls` port. Its certificate must name the host
    #[arg(long, env = "CELLMESH_TLS", value_parser = clap::builder::BoolishValueParser::new())]
    tls: bool,
    /// Use TLS, and trust the certificates in this PEM file in place of the system's
    #[arg(long, env = "CELLMESH_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
}

impl Target {
    pub fn connect(&self) -> Result<Client> {
        let socket = open(&self.host, self.port)?;
        let stream: Box<dyn Stream> =
            if self.tls || self.cacert.is_some() { Box::new(self.secure(socket)?) } else { Box::new(socket) };
        let mut client = Client { stream, input: Vec::new(), is_port_known: self.tls || self.cacert.is_some() };
        if let Some(password) = &self.password {
            client.call(&["AUTH", &self.user, password])?;
        }
        Ok(client)
    }

    fn secure(&self, mut socket: TcpStream) -> Result<StreamOwned<ClientConnection, TcpStream>> {
        let trusted = match &self.cacert {
            Some(path) => CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .with_context(|| format!("cannot read certificates from {}", path.display()))?,
            None => rustls_native_certs::load_native_certs().certs,
        };
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(trusted);
        ensure!(!roots.is_empty(), "there is no certificate to trust; give a PEM file with --cacert");
        let config = ClientConfig::builder_with_provider(cellmesh_net::crypto_provider());
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth();
        let mut connection = ClientConnection::new(Arc::new(config), ServerName::try_from(self.host.clone())?)?;
        // A port without TLS may never answer.
        socket.set_read_timeout(Some(CONNECT_TIME_MAX))?;
        connection.complete_io(&mut socket).with_context(|| {
            format!("no TLS with {}:{}; is that the cell's `client_tls` port? (see --cacert)", self.host, self.port)
        })?;
        socket.set_read_timeout(Some(REPLY_TIME_MAX))?;
        Ok(StreamOwned::new(connection, socket))
    }
}

fn open(host: &str, port: u16) -> Result<TcpStream> {
    let connect = || {
        let address = (host, port).to_socket_addrs()?.min_by_key(|address| address.is_ipv6());
        let socket = TcpStream::connect_timeout(&address.context("the name has no address")?, CONNECT_TIME_MAX)?;
        socket.set_read_timeout(Some(REPLY_TIME_MAX))?;
        anyhow::Ok(socket)
    };
    connect().with_context(|| format!("no cell answers at {host}:{port} (see --host and --port)"))
}

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

pub struct Client {
    stream: Box<dyn Stream>,
    input: Vec<u8>,
    /// Whether the port is known to be of the right kind.
    is_port_known: bool,
}

impl Client {
    pub fn connect(address: &Address) -> Result<Self> {
        Ok(Self { stream: Box::new(open(address.host(), address.port())?), input: Vec::new(), is_port_known: false })
    }

    /// Runs one command. An error reply becomes an error.
    pub fn call(&mut self, command: &[&str]) -> Result<Reply> {
        match self.ask(command)? {
            Reply::Error(text) if text.starts_with("NOAUTH") => {
                bail!("the cell wants a password: set CELLMESH_PASSWORD, or give --password")
            }
            Reply::Error(text) => Err(anyhow!("{}", text.trim_start_matches("ERR "))),
            reply => Ok(reply),
        }
    }

    /// Runs one command, and says whether the cell has let this client do that.
    pub fn is_allowed(&mut self, command: &[&str]) -> Result<bool> {
        let is_refusal = |text: &str| ["NOAUTH", "NOPERM", "WRONGPASS"].iter().any(|word| text.starts_with(word));
        Ok(!matches!(self.ask(command)?, Reply::Error(text) if is_refusal(&text)))
    }

    /// A command that meets an overloaded cell has not run, and is sent again. Operators need their tools most just then.
    fn ask(&mut self, command: &[&str]) -> Result<Reply> {
        let until = Instant::now() + REPLY_TIME_MAX;
        loop {
            match self.ask_once(command)? {
                Reply::Error(text) if text.starts_with("OVERLOAD") && Instant::now() < until => {
                    std::thread::sleep(OVERLOAD_PAUSE)
                }
                reply => return Ok(reply),
            }
        }
    }

    fn ask_once(&mut self, command: &[&str]) -> Result<Reply> {
        let mut request = Vec::new();
        write_request(command, &mut request);
        let reply = self.send(&request).and_then(|()| self.read_reply());
        let is_first = !std::mem::replace(&mut self.is_port_known, true);
        if is_first { reply.context("no reply from this port; if it is for TLS, give --tls") } else { reply }
    }

    /// Runs a command whose reply is JSON.
    pub fn json(&mut self, command: &[&str]) -> Result<Value> {
        let reply = self.call(command)?;
        serde_json::from_slice(reply.as_bytes().unwrap_or_default()).context("the reply is not JSON; is this a cell?")
    }

    fn send(&mut self, bytes: &[u8]) -> Result<()> {
        self.stream.write_all(bytes).and_then(|()| self.stream.flush()).context("the cell closed the connection")
    }

    fn read_reply(&mut self) -> Result<Reply> {
        let mut chunk = vec![0; 64 * 1024];
        loop {
            if let Some((reply, length)) = parse_reply(&self.input).context("this is not a cell's client port")? {
                self.input.drain(..length);
                return Ok(reply);
            }
            let length = self.stream.read(&mut chunk).context("the cell did not reply")?;
            ensure!(length > 0, "the cell closed the connection before it replied");
            self.input.extend_from_slice(&chunk[..length]);
        }
    }
}

impl cellmesh_transfer::Connection for Client {
    fn pipeline(&mut self, requests: &[cellmesh_transfer::Request]) -> Result<Vec<Reply>> {
        let mut bytes = Vec::new();
        requests.iter().for_each(|request| write_request(request, &mut bytes));
        self.send(&bytes)?;
        requests.iter().map(|_| self.read_reply()).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_command_that_is_refused_for_overload_is_sent_again() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let address = listener.local_addr()?.to_string().parse().map_err(anyhow::Error::msg)?;
        std::thread::spawn(move || {
            let (mut cell, _) = listener.accept()?;
            ["-OVERLOAD try later\r\n", "$1\r\n7\r\n"].into_iter().try_for_each(|reply| {
                cell.read_exact(&mut [0; b"*1\r\n$4\r\nPING\r\n".len()])?;
                cell.write_all(reply.as_bytes())
            })
        });
        assert_eq!(Client::connect(&address)?.json(&["PING"])?, 7);
        Ok(())
    }
}
