# docs/reference/node.md explains how to run this image.
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package proofledger --bin proofledger

FROM debian:bookworm-slim
RUN groupadd --gid 10001 proofledger \
    && useradd --uid 10001 --gid 10001 --no-create-home --shell /usr/sbin/nologin proofledger \
    && install --directory --owner 10001 --group 10001 --mode 700 \
        /var/lib/proofledger /var/lib/proofledger-key-records /var/lib/proofledger-provider
COPY --from=build /source/target/release/proofledger /usr/local/bin/proofledger
USER 10001:10001
WORKDIR /etc/proofledger
EXPOSE 7100 7200
ENTRYPOINT ["proofledger"]
CMD ["node"]
