//! A blocking connection to one cell, for the subcommands that only ask and tell.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cellmesh_resp::{Reply, parse_reply, write_request};
use cellmesh_settings::Address;
use serde_json::Value;

/// Room for a satellite link to lose two packets.
const CONNECT_TIME_MAX: Duration = Duration::from_secs(10);
/// Longer than a cell takes to give up on a change to the map.
const REPLY_TIME_MAX: Duration = Duration::from_secs(60);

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
}

impl Target {
    pub fn connect(&self) -> Result<Client> {
        let mut client = Client::open(&self.host, self.port)?;
        if let Some(password) = &self.password {
            client.call(&["AUTH", &self.user, password])?;
        }
        Ok(client)
    }
}

pub struct Client {
    stream: TcpStream,
    input: Vec<u8>,
}

impl Client {
    pub fn connect(address: &Address) -> Result<Self> {
        Self::open(address.host(), address.port())
    }

    fn open(host: &str, port: u16) -> Result<Self> {
        let connect = || {
            let address = (host, port).to_socket_addrs()?.min_by_key(|address| address.is_ipv6());
            let stream = TcpStream::connect_timeout(&address.context("the name has no address")?, CONNECT_TIME_MAX)?;
            stream.set_read_timeout(Some(REPLY_TIME_MAX))?;
            anyhow::Ok(Self { stream, input: Vec::new() })
        };
        connect().with_context(|| format!("no cell answers at {host}:{port} (see --host and --port)"))
    }

    /// Runs one command. An error reply becomes an error.
    pub fn call(&mut self, command: &[&str]) -> Result<Reply> {
        let mut request = Vec::new();
        write_request(command, &mut request);
        self.stream.write_all(&request).context("the cell closed the connection")?;
        match self.read_reply()? {
            Reply::Error(text) if text.starts_with("NOAUTH") => {
                bail!("the cell wants a password: set CELLMESH_PASSWORD, or give --password")
            }
            Reply::Error(text) => Err(anyhow!("{}", text.trim_start_matches("ERR "))),
            reply => Ok(reply),
        }
    }

    /// Runs a command whose reply is JSON.
    pub fn json(&mut self, command: &[&str]) -> Result<Value> {
        let reply = self.call(command)?;
        serde_json::from_slice(reply.as_bytes().unwrap_or_default()).context("the reply is not JSON; is this a cell?")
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
        self.stream.write_all(&bytes).context("the cell closed the connection")?;
        requests.iter().map(|_| self.read_reply()).collect()
    }
}
