# One image for every role. See docs/tasks/deploy.md.
FROM python:3.11-bookworm AS build
WORKDIR /hopfleet
COPY pyproject.toml constraints.txt README.md LICENSE ./
COPY src src
RUN python -m venv /opt/hopfleet \
    && /opt/hopfleet/bin/pip install --no-cache-dir --constraint constraints.txt .

FROM python:3.11-slim-bookworm
RUN apt-get update \
    && apt-get install --yes --no-install-recommends etcd-server \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 10001 hopfleet \
    && install -d -o hopfleet /var/lib/hopfleet /srv/hopfleet
COPY --from=build /opt/hopfleet /opt/hopfleet
ENV PATH=/opt/hopfleet/bin:$PATH
USER hopfleet
WORKDIR /srv/hopfleet
ENTRYPOINT ["hopfleet"]
