# docker build -t cellmesh .      See docs/installing.md.
FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends libclang-dev && rm -rf /var/lib/apt/lists/*
WORKDIR /source
COPY . .
# RocksDB takes most of the time, so its build is kept from one image to the next.
RUN --mount=type=cache,target=/source/target \
    cargo build --release --locked --package cellmesh && cp target/release/cellmesh /usr/local/bin/

FROM debian:bookworm-slim
COPY --from=build /usr/local/bin/cellmesh /usr/local/bin/
RUN useradd --uid 7379 --no-create-home cellmesh && install -d -o cellmesh -g cellmesh -m 700 /cell
USER 7379:7379
# The cell's folder, as `provision` wrote it.
VOLUME /cell
EXPOSE 7379 7380 7400 8379
ENTRYPOINT ["cellmesh"]
CMD ["serve", "--dir", "/cell"]
