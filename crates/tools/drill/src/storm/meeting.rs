//! Keeps the hosts in step. All run the same code, and at each point in it they give their figures to the first host and
//! wait for its answer. Only figures travel, as lines of JSON.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cellmesh_harness::{PATIENCE, wait_for};
use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::timeout;

const PORT: u16 = 7378;
/// How long the operator may take to start the command on every host.
const START_PATIENCE: Duration = Duration::from_secs(600);
const LINE_BYTES_MAX: u64 = 64 << 20;

#[derive(Serialize, Deserialize)]
struct Greeting {
    place: usize,
    options: String,
}

struct Other {
    name: String,
    stream: BufReader<TcpStream>,
}

impl Other {
    fn new(name: &str, stream: TcpStream) -> Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { name: name.to_owned(), stream: BufReader::new(stream) })
    }

    async fn send(&mut self, message: Result<&impl Serialize, &str>) -> Result<()> {
        let line = serde_json::to_string(&message)? + "\n";
        self.stream.write_all(line.as_bytes()).await.with_context(|| format!("{} has left", self.name))
    }

    async fn receive<T: DeserializeOwned>(&mut self) -> Result<T> {
        let mut line = String::new();
        let read = (&mut self.stream).take(LINE_BYTES_MAX).read_line(&mut line).await;
        ensure!(read.is_ok_and(|bytes| bytes > 0), "{} has left", self.name);
        match serde_json::from_str::<Result<T, String>>(&line)? {
            Ok(message) => Ok(message),
            Err(failure) => bail!("{} stopped: {failure}", self.name),
        }
    }
}

pub struct Meeting {
    pub is_first: bool,
    /// At the first host all the others, in order. At another, the first.
    others: Mutex<Vec<Other>>,
}

impl Meeting {
    /// Waits for every host. The first admits only those that have the same `options`, which include the password.
    pub async fn open(hosts: &[String], place: usize, options: String) -> Result<Self> {
        let address = (&*hosts[0], PORT);
        if place > 0 {
            let dial = || async { Ok(TcpStream::connect(address).await?) };
            let mut first = Other::new(&hosts[0], wait_for(&hosts[0], START_PATIENCE, dial).await?)?;
            first.send(Ok(&Greeting { place, options })).await?;
            return Ok(Self { is_first: false, others: vec![first].into() });
        }
        let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on port {PORT}"))?;
        let mut others: Vec<Option<Other>> = hosts.iter().map(|_| None).collect();
        while let Some(missing) = (1..hosts.len()).find(|place| others[*place].is_none()) {
            let accepted = timeout(START_PATIENCE, listener.accept()).await;
            let (stream, from) = accepted.with_context(|| format!("{} never started", hosts[missing]))??;
            let mut other = Other::new(&from.to_string(), stream)?;
            match timeout(PATIENCE, other.receive::<Greeting>()).await {
                Ok(Ok(greeting)) if greeting.options == options && (1..hosts.len()).contains(&greeting.place) => {
                    others[greeting.place] = Some(Other { name: hosts[greeting.place].clone(), ..other });
                }
                _ => _ = other.send(Err::<&(), _>("it has other options, or another password")).await,
            }
        }
        Ok(Self { is_first: true, others: Mutex::new(others.into_iter().flatten().collect()) })
    }

    /// Gives the first host every host's figures, in order, and every host what it makes of them.
    pub async fn share<T, U>(&self, own: T, combine: impl FnOnce(Vec<T>) -> U) -> Result<U>
    where
        T: Serialize + DeserializeOwned,
        U: Serialize + DeserializeOwned,
    {
        let others = &mut *self.others.lock().await;
        if !self.is_first {
            others[0].send(Ok(&own)).await?;
            return others[0].receive().await;
        }
        let mut all = try_join_all(others.iter_mut().map(Other::receive)).await?;
        all.insert(0, own);
        let answer = combine(all);
        try_join_all(others.iter_mut().map(|other| other.send(Ok(&answer)))).await?;
        Ok(answer)
    }

    /// Waits until every host has come this far.
    pub async fn wait(&self) -> Result<()> {
        self.share((), drop).await
    }

    /// Tells the others why this host stops, if they still listen.
    pub async fn leave(&self, failure: &str) {
        for other in &mut *self.others.lock().await {
            _ = other.send(Err::<&(), _>(failure)).await;
        }
    }
}
